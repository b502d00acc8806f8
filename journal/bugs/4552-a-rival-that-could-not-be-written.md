# 4552: An old copy of a lone server served on, if it could not write

**Found by** a model that read the new code.

**How it showed.** Shown its own signature of a later era on a full disk, the member only logged it.

**Cause.** It saved before it stopped, and took a file that it could not read for none.

**Fix.** It stops first, saves whenever it is shown the roster again, and answers nothing while the file is unreadable or damaged.

**Cost.** A damaged `restore-rival` stops the member until its operator removes it.

**Tests.** `TestAMemberThatIsShownALaterEraStopsWhateverItsDiskDoes`. See also [4800](../4800-whole-needs-a-proof.md).
