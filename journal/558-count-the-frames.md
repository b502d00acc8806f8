# 558: A `udp` dialer counts frames

**How it showed.** A hostile relay forwarded a download, and then sent a million frames of one byte behind a gap. Its client held 162 MiB for that flow.

**The cause.** The only bound at a dialer was on bytes of packets, but QUIC's cost is by the frame. Real traffic also raised that bound.

**The fix.** A dialer sees each frame through QUIC's logging interface, and ends a flow that has over 12,000 unread. The largest window holds about 6,000 full ones.

**The test.** `TestBugARelayFillsItsClientsMemory`: the flow ends, and the heap has grown by 2 MiB.

**The cost.** QUIC now builds a log event for each of a dialer's packets; the time was not measured. A flow that is wrongly ended is dialled again, and its session resumes.

**What remains.** Frames of 128 bytes or more each keep a whole buffer, so by arithmetic a flow can still hold about 20 MiB.
