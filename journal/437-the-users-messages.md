# Messages to users and volunteers that were not true

**Result.** Five were reproduced, the first four on the demo, and mended.

| it said | when | cause | now |
|---|---|---|---|
| "The network is busy" | the council waited for nodes | Any answer from a gateway that was of no use counted as busy | Busy only if a gateway says so. Otherwise "not ready: it may still be waiting for its servers, or they may be down" |
| "people have been given this relay" | on 2 relays, with 1 client | A relay is seated before its home has anyone | "in service, and may give it to people at any time". The page counts who has come |
| "Your relay does not answer" | nothing could be reached | Every complaint was reported so, even one sent only to test the line | "Nothing has answered yet", until the line has been seen to work |
| "Spare vouchers: 0" | always at first | | It says what they are for, and when they come |
| the notice of a filtered line, again and again | in a transcript, after each move | It was worked out from the reason to leave, which each move and some answers clear | It stays until a relay responds, or the network changes |

The client cannot tell why a gateway has no directory, nor a dead line from blocked gateways, so those messages name each possibility. A signed reason from the council would be more exact, but needs a new message.
