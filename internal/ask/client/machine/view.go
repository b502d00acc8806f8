package machine

import "time"

// A Phase is what the client is busy with.
type Phase string

const (
	Idle       Phase = "idle"       // it has not been asked to connect
	Starting   Phase = "starting"   // fetching the network's description
	Solving    Phase = "solving"    // it needs a voucher, and is solving a puzzle for one
	Joining    Phase = "joining"    // redeeming its first voucher
	Connecting Phase = "connecting" // trying its relays
	Checking   Phase = "checking"   // its relays are silent, and it is asking why; with a reason if all else is silent too
	Moving     Phase = "moving"     // its relays are blocked, or gone for good, so it moves
	Waiting    Phase = "waiting"    // something has failed, and will be tried again
	Connected  Phase = "connected"
)

// A LineFault is a way in which the client's line seems to interfere with all relays.
type LineFault string

const (
	LineFrozen   LineFault = "frozen"   // connections go silent after some kilobytes, and are resumed on new ones
	LineFiltered LineFault = "filtered" // one fresh relay after another is silent, so moves are spaced out
)

// A View is what the machines are doing, as of their last step.
type View struct {
	Phase        Phase
	Reason       string
	RetryAt      time.Time // while Waiting
	Line         LineFault
	NeedsVoucher bool          // it would move, but has none
	Slack        time.Duration // see line.Reading
	Dormant      bool
	Lifeline     bool   // the tunnel runs through one
	NoLifeline   string // why one has turned the client away
	OfferPlain   bool   // a relay's plain way might work, if the person agreed to it
	Plain        bool   // it has been taken
	Sound        bool   // the tunnel runs through a relay that is not in doubt

	LifelineSilent bool // goes with Lifeline, while an answer from it is overdue
}
