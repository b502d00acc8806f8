# 1401: The page invited a leak

An independent model's review of the journal and guides found it. The page said to set only a proxy, which leaves WebRTC open.

**Fix.** It gives the guide's whole command. The forms for macOS and Windows were never run. A browser with only a proxy set still leaks.

**Cost:** the user pastes a command.

**Test.** `TestTheBrowserThatTheGuideNamesShowsNothingOnTheLine`.
