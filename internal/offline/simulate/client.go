package simulate

// client is how one stock BitTorrent client chokes and announces, as observed or
// read from its source.
type client struct {
	share  float64
	prefix string // of its peer ids

	slotsPerTorrent, slotsInAll int
	// A seeder's slot lasts turnMs and turnPieces on average. Zero keeps the fastest peers.
	turnMs, turnPieces int64
	// libtorrent gives choked newcomers a few pieces, draws a peer id for each
	// connection, and announces once for each of its addresses.
	libtorrent bool
	tcpOnly    bool // lacks uTP, so its trials are exposed

	retryMs          []int64 // the waits after failed announces; the last one repeats
	silentExit       bool    // sends no "stopped" when it exits
	resendsStopped   bool
	defersCompleted  bool // until its next scheduled announce
	keepsKey         bool // over a restart
	newIDOnResume    bool
	countsBlockHeads bool // adds 13 bytes to uploaded for each 16 KiB
}

var libtorrentRetryMs = []int64{17 * second, 55 * second, 117 * second, 5 * minute, 15 * minute, hour}

var clients = []client{
	{
		share: 0.15, prefix: "-LT2080-", slotsPerTorrent: 8, slotsInAll: 8, turnMs: minute, turnPieces: 20,
		libtorrent: true, retryMs: libtorrentRetryMs,
	},
	{
		share: 0.50, prefix: "-qB4520-", slotsPerTorrent: 4, slotsInAll: 20,
		libtorrent: true, retryMs: libtorrentRetryMs,
	},
	{
		share: 0.20, prefix: "-TR3000-", slotsPerTorrent: 14, slotsInAll: 200,
		retryMs:    []int64{20 * second, 5 * minute, 15 * minute, 30 * minute},
		silentExit: true, resendsStopped: true, newIDOnResume: true, countsBlockHeads: true,
	},
	{
		share: 0.12, prefix: "-lt0D80-", slotsPerTorrent: 50, slotsInAll: 500, turnMs: 5 * minute,
		retryMs:         []int64{5 * second, 20 * second, 80 * second, 5 * minute},
		defersCompleted: true, keepsKey: true, tcpOnly: true,
	},
	{share: 0.03, prefix: "A2-1-36-", slotsPerTorrent: 4, slotsInAll: 200, retryMs: []int64{30 * minute}, tcpOnly: true},
}

// line is a kind of internet connection.
type line struct {
	share            float64
	upMbit, downMbit float64
	reachable        float64 // the share that accept incoming connections
}

var lines = []line{
	{0.20, 1, 16, 0.6},
	{0.35, 10, 100, 0.6},
	{0.20, 40, 250, 0.7},
	{0.15, 300, 500, 0.8},
	{0.08, 1000, 1000, 1},
	{0.02, 10_000, 10_000, 1},
}

var (
	dsl     = &lines[0]
	cable   = &lines[1]
	gigabit = &lines[4]
	tenGig  = &lines[5]
)

// bytesPerMsPerMbit converts Mbit/s.
const bytesPerMsPerMbit = 125
