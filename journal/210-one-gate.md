# One gate for every role's processors

**Problem.** Processor time was rationed by a governor with two valves, a turnstile and a limit on hints at the gateway; an usher there that
polled the council's lag; and lanes and a secret rank at the members. Nodes had only a bound on requests in progress, and portals nothing.
Each had rates tuned to one machine. At twice its peak a portal served 2%, and still served nothing once the load had fallen to half.

**The rule** (`server/admission`). A job starts when the work already begun has left a processor idle. Go's scheduler is the measure: the gate
yields until a pass through its queue is quick. Nothing is estimated. Jobs wait in one queue, before any public-key work, and are refused
with a hint once 100 ms have passed and 256 others have started.

| the queue serves | because |
|---|---|
| work that continues, and peers that have made sense, for 31 turns in 32 | an ask that is half done should finish; and nobody should shut newcomers out by becoming known |
| owners in rotation, every other turn | a flood from few networks should not drown the rest |
| whoever asked last, on the other turns | rotation alone hands everything to a flood from many networks, since a gateway is rightly busy |
| an owner's lowest rank, which a gateway draws for each batch | an ask needs five members of seven, and they can now agree without opening the parcel |

What is held and not computed stays with `server/quota`, which replaced the gateway's rooms and the members' lanes. Still apart: the door,
the puzzle's queue (a stamp is a better rank than any of these), a node's budget for hot regions and the limits on whole directories
(both are bandwidth), the courier's bound for each node, and `rpc`'s bounds on memory.

**Measured** by `cd bench && go run . overload`: each role on one core, open loop. Goodput is what was answered within 1 s (3 s for the
council, all seven members on one core, each request a redemption). The machine's load average was 35 to 130, so figures are by processor
time, as a share of the peak, and differ from run to run. Each figure is one run.

| | before, at 2x | at 10x | after, at 2x | at 10x |
|---|---|---|---|---|
| gateway, a handshake each | 88% | 71% | 98% | **48%** |
| gateway, kept connections | 67% | 52% | 65% | **69%** |
| node | 51%, and 42% unanswered | 67%, and 16% unanswered | 96% | **78%** |
| council | 71%; 94% | 0%, and 2% at half the peak afterwards; 35% | 98% | **78%** |
| portal | 4% | 0%, and still 0% at half the peak | 112% | **39%** |

After the change at most 0.5% went unanswered. **No role reaches 80% at ten times.** The gateway with a handshake each may be worse than
before: short runs in turn did not settle it (879 against 745 and 527). Gateways and portals were not overloaded together.
Earlier builds gave the gateway 32, 52 and 12% with a handshake each, and the council 43 and 63%. A portal that got under a quarter of
its core answered only 9% in one run, and that was not explained. A last run of the portal, which got a quarter to a half of its core,
gave 76% at twice its peak and 60% at ten times, with 10% unanswered.

**Refusing is work too, and that sets the ceiling.** If a refusal costs r of a service, ten times the peak leaves (1 − 10r)/(1 − r), so 80%
needs r under 2.2%. A parcel in a stream of frames comes near that. A TCP connection (about 45 µs against 1,000), an HTTP/2 post (a fifth)
and a carrier (a sixth) do not. So those pass the refusal outwards: a gateway hangs up on a connection after eight refusals in a row, and
a relay whose portal has refused a carrier refuses the next ones itself for a moment.

**Options**, in short runs at fixed rates (served for each CPU-second, at ten times the peak):

| | | |
|---|---|---|
| one pass through the scheduler for each job, gateway with a handshake each | 470, 1,133; and 6 to 166 in four runs that got under 0.7 of a core | f7f5b37 |
| passes until one is quick, for 5 ms at most | 996, 1,077 | chosen |
| a window of jobs for each pass, cut when a pass takes 20 ms | 526 to 753 in four runs | a control loop again, and no better |
| kept connections, never hanging up | 4% of the peak, twice | |
| hanging up; one turn in 8, 16 or 32 for new connections | 931 to 1,105; 1,255 to 2,037; 3,002 to 3,326 | 32 |
| the council, refusing after 64 or 256 other jobs | 70; 152 | 256: members' choices overlap more, and a claim that only one takes is still verified by all |

Not built: a gateway that polls the council, as before; refusing connections by raw system calls, which a profile says would halve r.

**Wrong turns.** Follow-ups were left out at first, since an ask was to become one request. The live run of that build served 1 re-hop a
second of 500 offered, but it was void, and so were three more: real clients at ten times the council's peak need more cores than this machine
had. Hence the open-loop benchmark, which does not exercise follow-ups. Relays first held off for a fixed 500 ms, and the portal then idled
(0.61 of a core, 38%).

**Left.**
- A member cannot tell a listed gateway from anyone else who has sent a ping. A flood sent straight to it, from many networks, takes half
  the turns and its proportion of the rest. A key for each gateway in the roster would end that.
- Junk sent through a gateway draws the same ranks as honest asks.
- A portal's refusal has no signature of its own: that would need the handshake. The carrier vouches for it, so it is never taken for a block,
  but it counts as the relay's word, and a client moves as a newcomer after two minutes of it, not ten.
- Handshakes at the desk and the ingress do not pass the gate.
- The shipped code is not smaller: about 600 lines went and 690 came, for two more roles.
