# 1457: Secrets in arguments

An independent model's review of the journal and guides found it. An error repeats a lower-case password that was typed as an argument, and links stay in the process list on Windows or in unquoted pieces.

**Open.** Any short word is taken to be harmless. No fix was tried. Only the first part has a test.

**Test.** `TestAnErrorRepeatsNoPassword`.
