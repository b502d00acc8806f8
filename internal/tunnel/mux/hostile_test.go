package mux

import (
	"slices"
	"testing"
)

func encode(frames ...Frame) (b []byte) {
	for _, f := range frames {
		b = f.Append(b)
	}
	return b
}

func open(id uint32) Frame        { return Frame{Kind: Open, Stream: id} }
func data(id uint32, n int) Frame { return Frame{Kind: Data, Stream: id, Payload: make([]byte, n)} }

// deafServer accepts streams, and neither reads them nor sends anything.
func deafServer() *Mux {
	return New(Config{Limits: testLimits, Wake: func() {}, Accept: func(*Stream) {}})
}

func TestWhoeverExceedsALimitIsCutOff(t *testing.T) {
	many := func(streams, bytes int) (frames []Frame) {
		for i := range uint32(streams) {
			frames = append(frames, open(2*i+1), data(2*i+1, bytes))
		}
		return frames
	}
	for name, frames := range map[string][]Frame{
		"an unknown kind":            {open(1), {Kind: Pong + 1, Stream: 1}},
		"a number of this end's":     {open(2)},
		"too high a group":           {{Kind: Open, Stream: 1, Value: Groups}},
		"a number used again":        {open(1), {Kind: Close, Stream: 1}, open(1)},
		"a stream that is not open":  {data(1, 1)},
		"data after the end":         {open(1), {Kind: End, Stream: 1}, data(1, 1)},
		"anything after closing":     {open(1), {Kind: Close, Stream: 1}, {Kind: End, Stream: 1}},
		"more than the window":       {open(1), data(1, FirstWindow), data(1, 1)},
		"too large a window":         {open(1), {Kind: Window, Stream: 1, Value: MaxWindow + 1}},
		"credit for what never went": {open(1), {Kind: Credit, Stream: 1, Value: 1}},
		"too many streams":           append(many(testLimits.Streams, 0), open(9999)),
		"more than the shared limit": many(testLimits.Shared/(FirstWindow-Reserve)+1, FirstWindow),
	} {
		m, last := deafServer(), len(frames)-1
		if before, err := m.Receive(encode(frames[:last]...)), m.Receive(encode(frames[last])); before != nil || err != errProtocol {
			t.Errorf("%s gave %v, and the frames before it %v", name, err, before)
		}
	}
}

func TestTinyFramesCostNoMoreThanTheirBytes(t *testing.T) {
	m := deafServer()
	m.Receive(slices.Concat(encode(open(1)), slices.Repeat(encode(data(1, 1)), FirstWindow)))
	if held := m.Status().Memory; held < FirstWindow || held > FirstWindow+largeChunk {
		t.Errorf("they hold %d bytes", held)
	}
}

func TestAnswersThatAreNeverReadDoNotPileUp(t *testing.T) {
	m := deafServer()
	for i := range uint32(10_000) {
		m.Receive(encode(Frame{Kind: Ping, Value: i}))
	}
	if n := m.Fill(make([]byte, 1<<20)); n != HeaderSize {
		t.Errorf("%d bytes were waiting", n)
	}
}

// Whatever arrives, the accounts come out even once every stream is closed.
func FuzzReceive(f *testing.F) {
	f.Add(encode(open(1), data(1, 40), Frame{Kind: Blocked, Stream: 1}, open(3), Frame{Kind: Close, Stream: 1}, Frame{Kind: Ping}))
	f.Fuzz(func(t *testing.T, b []byte) {
		var streams []*Stream
		m := New(Config{Limits: testLimits, Growth: 2, Wake: func() {}, Accept: func(s *Stream) { streams = append(streams, s) }})
		out := make([]byte, 100)
		for piece := range slices.Chunk(b, 7) {
			m.Receive(piece)
			if n := m.Fill(out); n > 0 && Parse(out[:n]) == nil {
				t.Fatalf("it sent %x", out[:n])
			}
		}
		waiting := 0
		for _, s := range streams {
			if s.Close(); !s.farClosed {
				waiting++
			}
		}
		if m.borrowed != 0 || m.err == nil && m.held != waiting*closedCost {
			t.Errorf("%d bytes are held for %d streams", m.held, waiting)
		}
	})
}
