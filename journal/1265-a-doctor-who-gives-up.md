# 1265: A doctor who gives up

An independent model's test of the client found it. `doctor` finds no way online when `connect` works.

**Open.** It makes no lookup, and ignores a newer link's fronts. No fix was tried.

**Test.** `TestTheDoctorFindsAWayOnlineIfConnectDoes`.
It blocks the saved relay. A relay that has died, and a newer link, have no test.
