# 1259: Pages in the log

An independent model's test of the client found it. The client's log holds what an `http://` site sends beyond its answer.

**Open.** http.Transport writes it to package log. A fix was drafted but not tested: drop that line.

**Test.** `TestTheLogHoldsNothingOfASites`.
