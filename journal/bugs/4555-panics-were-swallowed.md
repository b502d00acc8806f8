# 4555: gateways and lifelines swallowed panics

**Found** by a model that read the design. No operator, flood or trial could have seen one.

**Fix.** `metrics.Panics` counts each, warns at `/healthz` until a restart, and logs one a minute. The trace has functions and lines only: a usual one prints arguments, which may be a client's address. Panics that package http recovers by itself are counted too.

Each harness has its own way of reading logs, and six would have had to learn a new line. So `HOPSCOTCH_CRASH_ON_PANIC` makes the process crash instead, which all of them notice. Package `tier` sets it for every test and suite, and Varnia for its servers.

**Test.** `TestAPanicIsCountedAndLogged`.
