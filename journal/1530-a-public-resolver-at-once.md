# 1530: A brief refusal sends a client to a public resolver at once

**Found by** an independent model's test of DNS over HTTPS, on unchanged programs at ec0de8b0.

**How it showed.** On an open line, the only front resets new connections for 0.9 s, as at a restart. A listener in the test's namespace stands at 1.1.1.1. A newcomer dials it 0.05 s after starting. docs/getting-in.md says that public resolvers are asked after 3 s. They see the client's address and the front's name.

**Runs.** 2 of 2. If the front drops packets for that time, no resolver is dialled.

**Cause.** `connect` in `gatewayhttp` applies `resolveAfter` only to trials that are still open. If all have failed it waits for nothing. By reading, a way by the resolver that then succeeds is ranked first from then on, even on an open line.

**Likely fix, untried.** Begin no such way until the others have been failing for 3 s, counted across dials.

**Test.** `TestABriefRefusalSendsNobodyToAPublicResolver`.
