# 675: A flood of strangers closes a login to the phone's proxy (open)

**How it shows.** An app without the password opens 512 connections while a program is logging in, and the program's is closed. Under a flood from two processes, on three busy cores,
1 login of 21 was closed and some took 2 to 3 s. Connections that have logged in are safe. This is the rest of bug 77.

**Found by** an attack on the fix of [bug 77](577-strangers-have-places-of-their-own.md).

**Why it has no fix here.** Take 513 connections from the loopback that have each sent a greeting and no more. In one run the oldest is the program's, and in another it is a stranger's.
They look the same, so with any bound on places some run closes the program's, or keeps it out.

Sparing young connections only moves the contest to the system's queue, and makes it cheaper: with a second's grace, little more than 512 connections a second would fill that queue.
A socket in the file system would keep strangers out, but a web view cannot use one.

**The test.** `TestBugAFloodOfStrangersClosesALogin`.
