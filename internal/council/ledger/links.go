package ledger

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/server/listener"
)

// Members talk over TLS 1.3, each showing its own key. A connection carries
// either CometBFT's link between two members, dialled by the lesser key, or HTTP.
const (
	protocolLink = "hopscotch-link/4"
	protocolHTTP = "http/1.1"

	// connectionsEach is what one member may hold open: its link, a poll and a fetch, and
	// as many again that are dying. With no limit it could push out everyone else's.
	connectionsEach = 6

	statusPath = "/status"

	// Timeouts are for members that are close. Each is lengthened by lagTrips of the round trips to its member.
	dialTimeout  = 4 * time.Second
	pollInterval = 250 * time.Millisecond
	statusLife   = 2 * time.Second
	maxStatus    = 64 << 10

	lagTrips = 4 // so that a packet may be lost and sent again
	// longPoll is how long a member may take to answer, from the dial on.
	longPoll = 40 * time.Second
)

// A status is a member's answer to another's poll.
type status struct {
	Note         []byte
	Chain        string // empty, like all below, until it has loaded a state
	Ready, Eager bool   // Eager: it is trying to decide another block
	Unsure       bool   // it has started, and its disk may be old
	Starved      bool   // it is short of processors
	Base, Height int64  // the first and the last of its blocks
	Tip, Lacking []byte // checkpoints: its own last, and one that its chain lacks
	Snapshots    []snapshot
	Seals        [][]byte // its signature on each of those
	// The last vote, and the last precommit for a block, that it holds from the
	// asker at the height being decided. If it holds none, the last vote before that.
	YourVotes [2][]byte
	Signed    standing

	asked, answered time.Time
	trip            time.Duration // the round trip to that member lately
}

func (s *status) lag() time.Duration { return min(lagTrips*s.trip, longPoll/2) }

// certificate wraps key as TLS wants it. Only the key in it is ever checked.
func certificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := new(x509.Certificate)
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

func peerKey(state tls.ConnectionState) (key Key) {
	public, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	copy(key[:], public)
	return key
}

func (l *Ledger) tlsConfig(allow func(Key) bool, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{l.cert},
		NextProtos:             protocols,
		CurvePreferences:       []tls.CurveID{tls.X25519MLKEM768, tls.X25519}, // or an attacker would choose the costliest
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, // VerifyConnection pins the key instead
		VerifyConnection: func(state tls.ConnectionState) error {
			if !allow(peerKey(state)) {
				return errors.New("the peer is not the member it should be")
			}
			return nil
		},
	}
}

// members returns whom to talk to: the members of the newest roster, and any former ones whose
// votes the chain still counts. Former ones get links, but their statuses are not believed.
func (l *Ledger) members() []Peer {
	peers := l.cfg.Peers()
	if e := l.chain.Load().engine.Load(); e != nil {
		for _, voter := range e.round.Load().Validators.Validators {
			if key := Key(voter.PubKey.Bytes()); !slices.ContainsFunc(peers, key.is) {
				peers = append(peers, Peer{key, l.cfg.Former(key)})
			}
		}
	}
	return peers
}

func (k Key) is(p Peer) bool { return p.Key == k }

func (l *Ledger) isMember(key Key) bool { return slices.ContainsFunc(l.members(), key.is) }

// serve answers the other members until ctx ends.
func (l *Ledger) serve(ctx context.Context, ln net.Listener) {
	var open connections
	link := func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		if e := l.chain.Load().engine.Load(); e != nil && e.takesLinks() && open.take(conn) {
			e.link(ctx, conn)
		}
	}
	server := &http.Server{
		Handler: http.HandlerFunc(l.answer), ErrorLog: log.New(io.Discard, "", 0), ConnState: open.track,
		ReadTimeout: longPoll / 2, WriteTimeout: longPoll / 2, MaxHeaderBytes: 4096,
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){protocolLink: link},
	}
	context.AfterFunc(ctx, func() { server.Close() })
	_ = server.Serve(tls.NewListener(listener.New(ln, 8*MaxMembers), l.tlsConfig(l.isMember, protocolLink, protocolHTTP)))
}

// connections counts the connections that each member has open at the listener.
type connections struct {
	held   quota.Counter[Key]
	owners sync.Map // the Key of each *tls.Conn that is counted
}

// take marks a connection as a member's, so that the listener does not evict it for an
// unauthenticated one. It closes the connection if that member has too many.
func (p *connections) take(conn *tls.Conn) bool {
	key := peerKey(conn.ConnectionState())
	if _, counted := p.owners.LoadOrStore(conn, key); !counted && p.held.Add(key, 1) > connectionsEach {
		conn.NetConn().Close()
		return false
	}
	conn.NetConn().(*listener.Conn).MarkProven()
	return true
}

func (p *connections) track(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateActive:
		p.take(conn.(*tls.Conn))
	case http.StateClosed:
		if key, counted := p.owners.LoadAndDelete(conn); counted {
			p.held.Add(key.(Key), -1)
		}
	}
}

// answer gives a member this one's status, or else what it needs to catch up.
// Errors are ignored, since the member will ask again.
func (l *Ledger) answer(w http.ResponseWriter, r *http.Request) {
	e, asker := l.chain.Load().engine.Load(), peerKey(*r.TLS)
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(fetchTimeout + l.lagOf(asker)))
	switch {
	case !l.isMember(asker): // it has been voted out since it connected
		w.WriteHeader(http.StatusForbidden)
	case r.URL.Path == statusPath:
		s := status{Note: l.cfg.Note()}
		if e != nil {
			e.describe(&s, asker)
		}
		_ = json.NewEncoder(w).Encode(s)
	case e != nil:
		e.serveCatchUp(w, r, asker)
	}
}

// timeoutKey carries a request's timeout to its dial, whose context has lost the deadline.
type timeoutKey struct{}

func (l *Ledger) dial(ctx context.Context, to Peer, protocols ...string) (*tls.Conn, error) {
	timeout, _ := ctx.Value(timeoutKey{}).(time.Duration)
	ctx, cancel := context.WithTimeout(ctx, max(timeout, dialTimeout+l.lagOf(to.Key)))
	defer cancel()
	raw, err := l.cfg.Host.Dial(ctx, to.Addr)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, l.tlsConfig(func(k Key) bool { return k == to.Key }, protocols...))
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

func (l *Ledger) dialHTTP(ctx context.Context, _, addr string) (net.Conn, error) {
	for _, p := range l.members() {
		if addr == fmt.Sprintf("%x:443", p.Key) {
			return l.dial(ctx, p, protocolHTTP)
		}
	}
	return nil, errors.New("the member has left")
}

// get asks a member for a path, and passes its answer to read, within bounds of size and time.
func (l *Ledger) get(ctx context.Context, from Key, path string, limit int64, timeout time.Duration, read func(io.Reader) error) error {
	return l.getFrom(ctx, from, path, 0, limit, timeout, read)
}

// getFrom is get, from an offset in a file.
func (l *Ledger) getFrom(ctx context.Context, from Key, path string, offset, limit int64, timeout time.Duration, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, timeoutKey{}, timeout), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://%x%s", from, path), nil)
	if err != nil {
		return err
	}
	if offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	response, err := l.client.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return read(io.LimitReader(response.Body, limit))
}

// eachPeer calls f for every other member, again and again until ctx ends. A
// call that takes long holds up only the next for that member.
func (l *Ledger) eachPeer(ctx context.Context, f func(Peer)) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var busy sync.Map
	for ok := true; ok; ok = host.Sleep(ctx, pollInterval) {
		for _, p := range l.members() {
			if _, was := busy.LoadOrStore(p.Key, true); !was && p.Key != l.self {
				wg.Go(func() {
					defer busy.Delete(p.Key)
					f(p)
				})
			}
		}
	}
}

// pollAll polls each member briskly, so that a dead connection is soon replaced. But one poll at a time
// is left to wait for long, in case the member is only far away. Its answer makes the others more patient.
func (l *Ledger) pollAll(ctx context.Context) {
	defer l.client.CloseIdleConnections()
	var wg sync.WaitGroup
	defer wg.Wait()
	var waiting sync.Map
	l.eachPeer(ctx, func(p Peer) {
		timeout := statusLife + l.lagOf(p.Key)
		if _, taken := waiting.LoadOrStore(p.Key, true); taken {
			l.poll(ctx, p.Key, timeout)
			return
		}
		done := make(chan struct{})
		wg.Go(func() {
			defer close(done)
			defer waiting.Delete(p.Key)
			l.poll(ctx, p.Key, longPoll)
		})
		host.Await(ctx, timeout, done, nil)
	})
}

func (l *Ledger) poll(ctx context.Context, from Key, timeout time.Duration) {
	s, began := new(status), time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { s.asked = time.Now() }})
	err := l.get(ctx, from, statusPath, maxStatus, timeout, func(r io.Reader) error {
		data, err := io.ReadAll(r) // to the end, or the connection would not be used again
		return cmp.Or(err, json.Unmarshal(data, s))
	})
	l.pollMu.Lock()
	defer l.pollMu.Unlock()
	last := l.lastStatus(from)
	switch {
	case err == nil && (last == nil || last.asked.Before(s.asked)):
		s.answered = time.Now()
		if s.trip = s.answered.Sub(s.asked); last != nil {
			s.trip = (s.trip + min(last.trip, 3*s.trip)) / 2
		}
		l.statuses.Store(from, s)
	case err != nil && last != nil && last.answered.Before(began) && time.Since(began) < timeout: // it is down, and not just slow
		l.statuses.Delete(from)
	}
}

func (l *Ledger) lastStatus(key Key) *status {
	s, _ := l.statuses.Load(key)
	last, _ := s.(*status)
	return last
}

// lagOf returns what to add to a timeout for one member.
func (l *Ledger) lagOf(key Key) time.Duration {
	if s := l.lastStatus(key); s != nil {
		return s.lag()
	}
	return 0
}

// lag returns what to add to a timeout for a quorum. Members that are not needed for one cannot raise it.
func (l *Ledger) lag() time.Duration {
	lags := []time.Duration{0}
	for _, s := range l.heard() {
		lags = append(lags, s.lag())
	}
	slices.Sort(lags)
	return lags[min(2*len(l.cfg.Peers())/3, len(lags)-1)]
}

// freshStatus returns a member's last status, or nil unless that is fresh.
func (l *Ledger) freshStatus(key Key) *status {
	if s := l.lastStatus(key); s != nil && time.Since(s.answered) < statusLife+s.lag() {
		return s
	}
	return nil
}

// heard returns the status of each other member of the roster that has answered lately.
func (l *Ledger) heard() map[Key]*status {
	heard := map[Key]*status{}
	for _, p := range l.cfg.Peers() {
		if s := l.freshStatus(p.Key); s != nil {
			heard[p.Key] = s
		}
	}
	return heard
}

// mayLink reports whether a member answers polls, and is in this era.
func (e *engine) mayLink(key Key) bool {
	s := e.freshStatus(key)
	return s != nil && s.Chain == e.Chain && e.isMember(key) && e.takesLinks()
}

// takesLinks is false for an outgrown member, whose votes for its own blocks the others would keep, and later bind it to.
func (e *engine) takesLinks() bool { return e.phase() >= CatchingUp && !e.outgrown() }

// linkAll keeps a link to every member whose key is greater than this one's.
func (e *engine) linkAll(ctx context.Context) {
	e.eachPeer(ctx, func(p Peer) {
		if string(e.self[:]) < string(p.Key[:]) && e.mayLink(p.Key) {
			if conn, err := e.dial(ctx, p, protocolLink); err == nil {
				e.link(ctx, conn)
			}
		}
	})
}

// link gives CometBFT a connection to a member, for as long as that member is heard on it, and is of this era.
func (e *engine) link(ctx context.Context, conn *tls.Conn) {
	defer conn.NetConn().Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key, began := peerKey(conn.ConnectionState()), time.Now()
	id, links := p2p.PubKeyToID(key.comet()), e.comet.Switch()
	defer e.removePeer(e.addPeer(id, conn, cancel))
	// CometBFT would take two minutes to notice that a connection has died.
	for host.Sleep(ctx, pollInterval+e.lagOf(key)/(2*lagTrips)) && e.isMember(key) && e.takesLinks() {
		if s := e.freshStatus(key); s != nil && s.Chain != e.Chain && s.asked.After(began) {
			return
		}
		if peer := links.Peers().Get(id); peer != nil {
			if peer.Status().RecvMonitor.Idle > dialTimeout+e.lagOf(key) {
				return
			}
			peer.TrySend(envelope())
		}
	}
}
