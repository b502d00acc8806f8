package history

import (
	"net/netip"
	"time"

	"example.com/hopscotch/internal/carrier/tls/site/sitetest"
	"example.com/hopscotch/internal/varnia/scenario"
	"example.com/hopscotch/internal/varnia/slow"
)

// An Event is one line of a history: one of the struct types in this file.
// Every time in it is its machine's, never that of a member's skewed clock.
type Event interface{ addTo(*History) }

// Run describes the whole run. One process logs it, once.
type Run struct {
	Name     string
	Scenario string    // the scenario file's text
	Start    time.Time // the scenario's time zero
	Network  []byte    // the first roster, as on the wire
	// Settings are for the report: "k", "epoch", "puzzle" and the like.
	Settings map[string]string `json:",omitempty"`
	Warmup   time.Duration     `json:",omitempty"`
	// Unless SlowMotion is empty, every time in the history is on its clock.
	SlowMotion slow.Schedule `json:",omitempty"`
}

// Joined introduces a server or relay, an auditor, or one source address of clients. A
// relay that moves to a new address joins as a new member.
type Joined struct {
	At  time.Time
	Who Member
	Key []byte `json:",omitempty"` // public signing key
	// Addrs names its addresses: "listen", or a portal's "enroller", "ingress" and
	// "egress". An address that only dials has port zero.
	Addrs   map[string]netip.AddrPort
	Machine int  `json:",omitempty"`
	Hostile bool `json:",omitempty"`
	// Portal is the portal that a relay first attaches to, if that is known.
	Portal Member `json:",omitzero"`
	// Carrier names a relay's.
	Carrier string `json:",omitempty"`
}

// Home describes a home of the founding population.
type Home struct {
	ID      uint64
	Secret  []byte
	Relay   Member // in service at time zero
	Clients int    // honest members at time zero
}

// Fault says that members were made to fail. It may be logged at any time, but
// must cover all of the time that they were failing.
type Fault struct {
	Kind  scenario.Kind
	Who   []Member
	From  time.Time
	Until time.Time `json:",omitzero"` // zero: for good
	// Routine marks churn, flapping and knock-outs, which plots do not mark.
	Routine bool          `json:",omitempty"`
	Offset  time.Duration `json:",omitempty"`
	Loss    float64       `json:",omitempty"`
	// Carrier names the one whose look block_carrier drops.
	Carrier string `json:",omitempty"`
	// Homes has, for block_carrier and freeze, the home of each of Who at the time.
	Homes []uint64 `json:",omitempty"`
	// Machines lists those that it hit whole, if it was made from outside.
	Machines []int `json:",omitempty"`
}

// LinkFailure says that nothing which one machine sent to another was answered,
// on the real network and through no doing of the run's.
type LinkFailure struct {
	Machines    [2]int // the one that noticed, and the other
	From, Until time.Time
}

// Clock says that at one moment a machine's clock was from Least to Most ahead of
// the first machine's. The two differ by the round trip of the probe that told.
type Clock struct {
	Machine     int
	At          time.Time
	Least, Most time.Duration
}

// BadStart says that the run was begun before, and given up at time zero.
type BadStart struct {
	Warmup time.Duration
	Late   int // relays that were not ready
}

// Learned says that an address was found in what a member saw, stored or could
// decrypt. By need not be hostile: honest members' disks are searched too.
type Learned struct {
	At   time.Time
	By   Member
	Addr netip.AddrPort // port zero if only the IP address is known
	How  string
	// Short is the length in bytes of a match that chance could have made: 4 for an
	// IP address alone, and 6 for one with its port. It is zero for any other.
	Short int `json:",omitempty"`
	// Context is the bytes around a match, in hex, with a bar where it begins.
	Context string `json:",omitempty"`
}

// Searched says that what a member saw was searched for addresses and secrets,
// so that finding none means something.
type Searched struct {
	By    Member
	What  string // "traffic", "disk"
	Bytes int64
	// Canaries counts sightings of what clients send through their tunnels.
	Canaries int `json:",omitempty"`
	// Sample is some of the plaintext that By saw, for the checker to search for
	// what only it knows: identities, passes and regions.
	Sample Ref `json:",omitempty"`
}

// Scanned is how a relay or an ingress took one probe by a scanner.
type Scanned struct {
	Addr       netip.AddrPort
	From       string `json:",omitempty"` // the scanner's end, at a relay that has a site
	Probe      string
	Machine    int `json:",omitempty"` // the scanner's
	Start, End time.Time
	// Replay marks a first flight that was recorded. Unanswered means that neither
	// it nor any copy had been seen to get an answer, so this may be the first to arrive.
	Replay     bool `json:",omitempty"`
	Unanswered bool `json:",omitempty"`

	Answered bool   `json:",omitempty"`
	Answer   string `json:",omitempty"` // its first bytes, in hex
	Closed   bool   `json:",omitempty"` // with no answer, and before the scanner did

	// These replace those three at a relay that has a site. Ordinary is the reply of a site with no relay behind it.
	Reply, Ordinary *sitetest.Outline `json:",omitempty"`
}

// Recognised says that a relay with a site took a connection for that of someone with its secret. Its reply need not show that.
type Recognised struct {
	At   time.Time
	Addr netip.AddrPort // the relay's
	From string
}

// Blocked says that the border began to drop honest clients' traffic to Addr.
type Blocked struct {
	At   time.Time
	Addr netip.AddrPort
}

// Ask is one person's wait for a connection.
type Ask struct {
	Client   Member
	Machine  int  `json:",omitempty"`
	Crowd    int  `json:",omitempty"` // 0 for the background, n for the run's nth crowd
	Newcomer bool `json:",omitempty"`
	// Online marks the ask of someone whose open tunnel's relay stopped working at Due.
	Online bool `json:",omitempty"`
	// The wait runs from Due to End. Start is later than Due if the generator lagged.
	Due, Start, End time.Time
	Home            uint64         `json:",omitempty"` // at Due
	OK              bool           `json:",omitempty"`
	Relay           netip.AddrPort `json:",omitzero"`  // that carried the first byte
	Altered         bool           `json:",omitempty"` // what came back is not what the server sent
	Err             string         `json:",omitempty"`
	Puzzle          time.Duration  `json:",omitempty"`
	// Lifeline is when a first byte came by one, if any did. That does not end the ask.
	Lifeline time.Time `json:",omitzero"`
	// Phases is where the time went, for those who look for the bottleneck.
	Phases map[string]time.Duration `json:",omitempty"`
	// Steps has the first of its phases in order, with when the council was heard.
	Steps []Step `json:",omitempty"`
}

// A Step is the start of a phase of an ask, or else HeardCouncil or HeardFact.
type Step struct {
	After time.Duration // Due
	Name  string
}

// These steps begin no phase.
const (
	HeardCouncil = "heard the council"
	HeardFact    = "heard a fact" // of the portal's, in the council's answer
)

// Transfer is a page or a download of someone who keeps a tunnel open.
type Transfer struct {
	Client     Member
	Download   bool `json:",omitempty"`
	Start, End time.Time
	// Last is when a page's first byte came, or a download's last good one.
	Last    time.Time `json:",omitzero"`
	Altered bool      `json:",omitempty"`
	Err     string    `json:",omitempty"` // none if it ended because the client was closed
}

// Write is one round of a relay's writing a registration or a withdrawal. It
// is logged when the relay holds the record to be saved, and may be logged again
// as more replicas acknowledge or if the round fails.
type Write struct {
	Relay      Member
	Start, End time.Time
	Record     Ref
	Acks       []Key `json:",omitempty"` // replicas that have acknowledged this record
	Saved      bool  `json:",omitempty"` // the relay's own belief
}

// Status is what a relay began to tell its volunteer.
type Status struct {
	At    time.Time
	Relay Member
	// Unless it is in reserve, it is serving, or not yet enrolled, or stopped.
	Reserve bool `json:",omitempty"`
	// Early says that it has just gone from probation into service.
	Early bool `json:",omitempty"`
}

// Lookup is one lookup, or one other answer that gave a client relays.
type Lookup struct {
	Client     Member
	Start, End time.Time
	Identity   Key
	Home       uint64
	Secret     Ref // the home's
	Epoch      uint64
	Header     Ref `json:",omitempty"` // the signed directory header that was used
	Shard      Ref `json:",omitempty"` // the region's shard, with its proof
	// Council marks relays that came with a council's answer, not from replicas.
	Council bool `json:",omitempty"`
	// Greedy marks all that a Sybil could open, be it expired or superseded.
	Greedy bool    `json:",omitempty"`
	Found  []Found `json:",omitempty"`
	// Complete is the client's claim that a majority of the replicas answered.
	Complete bool          `json:",omitempty"`
	Retry    time.Duration `json:",omitempty"`
	// Abandoned means that the caller stopped waiting for the answer.
	Abandoned bool   `json:",omitempty"`
	Err       string `json:",omitempty"`
	Bytes     int    `json:",omitempty"` // through the front, both ways
	// Judged is when the client says that it last judged the leases. Stalled is for how long
	// after that, and before End, Varnia found its own process stopped or starved.
	Judged  time.Time     `json:",omitzero"`
	Stalled time.Duration `json:",omitempty"`
	// Rechecked is when it says that it last looked at them, which it does not for relays that it will only dial.
	Rechecked time.Time `json:",omitzero"`
	// Behind is by how much the time that it judged them by was earlier than its machine's.
	Behind time.Duration `json:",omitempty"`
}

// Found is one relay that a lookup returned.
type Found struct {
	Record Ref
	Addr   netip.AddrPort
}

// Redeemed is the council's final answer to a redemption or a check-in.
type Redeemed struct {
	Client     Member
	Start, End time.Time
	Identity   Key
	Voucher    Ref    `json:",omitempty"` // none for a check-in
	From       Key    `json:",omitempty"` // the identity that a mover left
	Evidence   string `json:",omitempty"` // on which it did
	// Unknown means that no home was given: in a check-in, that the council knew of no such identity.
	Unknown bool `json:",omitempty"`
	// Unheard means that a move failed without the council's having declined it or put it off.
	Unheard bool `json:",omitempty"`
	// Unanswered means that a check-in at the end of the run got no answer at all.
	Unanswered bool   `json:",omitempty"`
	Home       uint64 `json:",omitempty"`
	Secret     Ref    `json:",omitempty"`
}

// Flooded is what became of one sender's part of a junk flood. The first machine
// also logs one with only Planned, so that a sender which logs nothing is missed.
type Flooded struct {
	Role scenario.Role
	At   time.Duration // in the scenario
	// Planned is the size of the whole flood.
	Planned int `json:",omitempty"`
	// Skipped counts the messages that the sender left out, or began too late.
	Sent, Skipped int
	// These are what became of the well-formed messages.
	Served, Refused, Hinted, Unanswered int
}

// Load is what one member used over the whole run.
type Load struct {
	Who      Member
	CPU      time.Duration `json:",omitempty"`
	PeakRSS  int64         `json:",omitempty"` // bytes
	Requests int64         `json:",omitempty"`
}

// Usage is what one machine used in about a second.
type Usage struct {
	Machine     int `json:",omitempty"`
	From, Until time.Time
	// Jump is how much further the wall clock went than the monotonic one, as when a whole machine is paused.
	Jump time.Duration `json:",omitempty"`
	// These are by the kind of process: a server's role, or "proxy", "clients" and the like.
	CPU map[string]time.Duration
	MiB map[string]float64
	// Busy is the share of its processors that anything at all used.
	Busy    float64
	FreeMiB int64
	// Stolen is the share that its host took, and Sent the bytes that left it.
	Stolen float64 `json:",omitempty"`
	Sent   int64   `json:",omitempty"`
	// Threads is by the kind of process too. Only a profiled run has it.
	Threads map[string]Threads `json:",omitempty"`
}

// Threads is what the processes of one kind did besides computing. All but Busiest are by the scenario's clock.
type Threads struct {
	Processes int
	Busiest   time.Duration // the processor time of one of them
	Queued    time.Duration `json:",omitempty"` // of threads that were ready, for a processor
	OnDisk    time.Duration `json:",omitempty"` // of threads, by random samples
	Held      time.Duration `json:",omitempty"` // of whole processes, by a quota or a pause
}

// Probed describes a machine.
type Probed struct {
	Machine, Cores int
	Speed          float64 `json:",omitempty"` // of one core, if it was measured
	ServerCores    float64 // that each council member, gateway, portal and lifeline on it may use
}

// Counted is by how much a server's own counters grew, by the name and labels of each.
type Counted struct {
	Who         Member
	From, Until time.Time
	Counts      map[string]float64
}

// Spent is what one of Varnia's own processes used.
type Spent struct {
	Part string // its kind: "proxy", "clients" and the like
	CPU  time.Duration
}

// Town says how many of one process's clients are to be online at time zero, or how many a lifeline was carrying then.
type Town struct{ Online, OnLifeline int }

// Carried is what one process's honest clients exchanged with lifelines: both ways, with TLS and HTTP.
type Carried struct{ Bytes int64 }

// Note is something that the report must say: what was emulated or skipped.
type Note struct {
	Text string
	// Void marks trouble in the test itself that makes the run worthless.
	Void bool `json:",omitempty"`
}

// blob defines a Ref.
type blob []byte

func (e Run) addTo(h *History)         { h.Run = e }
func (e Joined) addTo(h *History)      { h.Joined = append(h.Joined, e) }
func (e Home) addTo(h *History)        { h.Homes = append(h.Homes, e) }
func (e Fault) addTo(h *History)       { h.Faults = append(h.Faults, e) }
func (e LinkFailure) addTo(h *History) { h.LinkFailures = append(h.LinkFailures, e) }
func (e Clock) addTo(h *History)       { h.Clocks = append(h.Clocks, e) }
func (e BadStart) addTo(h *History)    { h.BadStarts = append(h.BadStarts, e) }
func (e Learned) addTo(h *History)     { h.Learned = append(h.Learned, e) }
func (e Searched) addTo(h *History)    { h.Searched = append(h.Searched, e) }
func (e Scanned) addTo(h *History)     { h.Scans = append(h.Scans, e) }
func (e Recognised) addTo(h *History)  { h.Recognised = append(h.Recognised, e) }
func (e Blocked) addTo(h *History)     { h.Blocked = append(h.Blocked, e) }
func (e Ask) addTo(h *History)         { h.Asks = append(h.Asks, e) }
func (e Transfer) addTo(h *History)    { h.Transfers = append(h.Transfers, e) }
func (e Write) addTo(h *History)       { h.Writes = append(h.Writes, e) }
func (e Status) addTo(h *History)      { h.Statuses = append(h.Statuses, e) }
func (e Lookup) addTo(h *History)      { h.Lookups = append(h.Lookups, e) }
func (e Redeemed) addTo(h *History)    { h.Redeemed = append(h.Redeemed, e) }
func (e Flooded) addTo(h *History)     { h.Floods = append(h.Floods, e) }
func (e Load) addTo(h *History)        { h.Loads = append(h.Loads, e) }
func (e Usage) addTo(h *History)       { h.Usages = append(h.Usages, e) }
func (e Probed) addTo(h *History)      { h.Probed = append(h.Probed, e) }
func (e Counted) addTo(h *History)     { h.Counted = append(h.Counted, e) }
func (e Spent) addTo(h *History)       { h.Spent = append(h.Spent, e) }
func (e Town) addTo(h *History) {
	h.Online, h.OnLifeline = h.Online+e.Online, h.OnLifeline+e.OnLifeline
}
func (e Carried) addTo(h *History) { h.LifelineBytes += e.Bytes }
func (e Note) addTo(h *History)    { h.Notes = append(h.Notes, e) }
func (e blob) addTo(h *History)    { h.Intern(e) }
