package metrics

// Servers show their metrics to a monitor on these ports, one for each role. They know it only by its address, which a
// portal's egress may come to share through a translator. So no exit carries a client to them.
const FirstMonitoredPort, LastMonitoredPort = 9720, 9724
