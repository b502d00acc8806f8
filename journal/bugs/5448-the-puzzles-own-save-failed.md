# 5448: A home was lost if the puzzle's own save was the first to fail

**Found by** a model that tested the client on real processes.

**How it showed.** A disk filled while its client was connected. The client earned a spare, was blocked, moved, and was killed. It came back with its old identity and paid again, in 10 runs of 16.

**Cause.** [4736](4736-a-home-bought-on-a-failing-disk.md) derives a seed while saving is *known* to fail. A connected client seldom saves, so the first to fail was often the puzzle's own, after its seed had been drawn at random. No failed save was taken for a sound disk.

**Fix.** A new puzzle is saved before any work goes into it, and its seed is drawn again if that fails. That save replaces the one at the start of solving.

**Tried first.** Giving the puzzle up and choosing again. On a disk with room for the wallet but not for its puzzle, and a slow line, that could have gone round for ever.

**Cost.** None: as many saves as before.

**Test.** The second case of `TestAHomeThatWasBoughtOnAFailingDiskOutlastsACrash`. The script that found it then gave 0 runs of 8.
