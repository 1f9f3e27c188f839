package swarm

import "time"

// Retry names what a peer does when an announce fails.
type Retry string

const (
	// RetryEager tries every node, pauses for a moment and starts again. No stock client
	// is that pressing, so it shows the worst that a failure can do to the load.
	RetryEager Retry = "eager"
	// RetryStock is as pressing as any stock client: it has libtorrent's timeout and
	// rTorrent's pauses, and goes on to another node only if it cannot connect.
	RetryStock Retry = "stock"
)

// retryRule spaces the attempts at one announce. Pauses double, and each is drawn
// from half to one and a half times its length.
type retryRule struct {
	timeout                  time.Duration // of one attempt
	firstPause, longestPause time.Duration
	// pressesOn goes to the next node at once after a refusal or a timeout too.
	pressesOn bool
}

var retryRules = map[Retry]retryRule{
	RetryEager: {timeout: 10 * time.Second, firstPause: 100 * time.Millisecond, longestPause: 3 * time.Second, pressesOn: true},
	RetryStock: {timeout: 30 * time.Second, firstPause: 5 * time.Second, longestPause: 5 * time.Minute},
}
