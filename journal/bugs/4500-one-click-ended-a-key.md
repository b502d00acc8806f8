# 4500: One click ended a phone's key

**Found by** a model that used the page in a real browser. Also 4501, 4503 and 4506.

**How it showed.** "Remove" asked nothing, and a second click 0.6 s later removed the next device, which had slid under the pointer. "New code" cut a working phone off, and replaced another's code that was on show.

**Cause.** Each button did its work at once. The guard of [3160](3160-trying-to-break-the-household-and-the-browser.md) knew only the browser's own double click.

**Fix.** Both buttons only open a question, which names the device, in a box below its own. So pressing again changes nothing. The answer's name has the device and the verb, and is good only for the question that is open. "New code" is refused while a code is on show.
The page may scroll to that box, and put "Yes" under the pointer. So a grave button also ignores a click within 1.5 s and 20 px of the last one.

**Not chosen.** An undo would keep a lost phone's key alive, or on the disk. A delay in the program would silently drop a deliberate answer by keyboard.

**Also.** The list belonged to the running client, so it vanished with that (4503). The page's process now has it, and the client only carries it. A device's error is shown in its own box, until the next press (4506).

**Cost.** One more click. The terminal asks nothing, since the name is typed there.

**Tests.** `TestNoSingleButtonEndsAKey`, `TestACodeOnShowIsNotReplacedByAnother`, `TestAnErrorIsShownBesideItsButtonUntilTheNext`, and in Chromium `TestAPersonWithAMouseRemovesOneDeviceAndSeesANewCode`, which now clicks four times at one spot.
