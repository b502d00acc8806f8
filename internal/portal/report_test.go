package portal

import (
	"net"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// The monitor reads the clock and is then held up, and meanwhile a relay whose port is shut answers a ping.
// A member would find a block for any client that failed between the report's two times.
func TestALateAnswerDoesNotMakeAShutPortABlock(t *testing.T) {
	near, far := net.Pipe()
	r := &relay{lag: new(uplink.Lag), heardOnUplink: time.Now()}
	other, err := uplink.RelayEnd(far, carrier.Shape{})
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	if r.uplink, err = uplink.Server(near, carrier.Shape{}, r.lag, nil); err != nil {
		t.Fatal(err)
	}
	defer r.uplink.Close()

	now := time.Now()
	began := now.Add(-time.Second)
	p := &portal{
		clock:   new(host.Host).NewClock(),
		watched: map[*relay]*watch{r: {until: now.Add(watchLife), heard: began, due: now.Add(watchLife), port: portWatch{shut: began}}},
		outbox:  outbox{responsive: map[record.Key]control.ResponsiveRelay{}},
	}
	time.Sleep(10 * time.Millisecond)
	<-r.uplink.Ping()
	p.reportResponsive(t.Context(), now, time.Time{})
	if a, ok := p.outbox.responsive[r.key]; !ok || a.Heard.After(a.Since) {
		t.Errorf("reported %v, as responsive for %v", ok, a.Heard.Sub(a.Since))
	}
}
