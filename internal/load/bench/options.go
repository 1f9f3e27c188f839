package bench

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Options describes a benchmark. Its tags make it a set of flags.
type Options struct {
	Rates    []float64     `name:"rate" default:"20000" help:"Announces a second from this generator. Several are run in turn."`
	Duration time.Duration `default:"10s" help:"Length of one run."`
	WarmUp   time.Duration `placeholder:"90s" help:"First offer the first rate for about this long, so that windows are falling due. These runs do not count."`
	Search   bool          `help:"Starting from --rate, find the highest that keeps p99 at or under 50 ms in every run through a whole --window, and in at least three, while verdicts keep up."`
	Window   time.Duration `placeholder:"15s" help:"For --search, the length of the cluster's windows. Give the same for a tracker that it is compared with."`
	Herd     float64       `placeholder:"1.3" help:"Finally offer this multiple of the highest rate."`
	Disturb  []string      `enum:"none,announces,scrapes,import,reboot" placeholder:"KIND" help:"For each rate in turn, what happens beside it: none, one member's flood of announces or scrapes at 20,000 a second, an import of ten times the community, or the reboot of a seedbox host with the heaviest member and one in 500 others, or with 950,000 of the largest site's peers."`

	Connection string `enum:"new,keep-alive,mixed,proxied" default:"new" help:"A new connection for each announce; keep-alive; mixed: a new one for four peers in five; or proxied: kept connections that name the client in X-Forwarded-For, for nodes that trust this machine (127.0.0.2 on loopback) as a proxy."`
	AsProxy    bool   `help:"Name the client in X-Forwarded-For in every request, on any kind of connection. Nodes on other machines must trust this one as a proxy, and then see each member at an address of its own."`
	Pool       int    `placeholder:"N" help:"Over TLS or to another machine, use at most so many connections to each node, as a proxy would. Kept ones are opened beforehand. An announce that waits for one is late."`
	Resume     bool   `default:"true" negatable:"" help:"Resume TLS sessions, where the announce URL is https."`
	Hybrid     bool   `default:"true" negatable:"" help:"Offer the post-quantum key exchange X25519MLKEM768, and not X25519 alone."`
	NoResend   bool   `help:"Do not send an announce whose connection failed once more, to another node."`

	Mix          string  `enum:"usual,idle" default:"usual" help:"In the usual mix a tenth of the peers download. In the idle one, about 95% of the announces are from seeders that have moved nothing."`
	DeafPercent  float64 `default:"5" help:"Percentage of the clients that echo no tracker id."`
	PausePercent float64 `default:"2" help:"Percentage of the other clients' announces that are a pause. Each resumes at its next turn."`

	FollowReadyz bool `help:"Send no announces to a node whose /readyz fails, as a load balancer would. The API URLs must be in the order of the announce URLs."`

	Peers      int `default:"2000000" help:"Live peers, over all parts."`
	Members    int `default:"400000" help:"Members, over all parts."`
	Torrents   int `default:"150000" help:"Torrents."`
	Restarts   int `placeholder:"4" help:"First restart every client so many times, under a new peer id, to age the cluster's state."`
	StormPeers int `placeholder:"60000" help:"This many more peers join one torrent, which takes 90% of the announces."`

	LargestSite float64 `placeholder:"1" help:"In place of those peers, members and torrents, this share of the largest site: 25 million peers, mostly idle, on 5 million torrents."`

	StormJoin time.Duration `placeholder:"1m" help:"The storm's peers all join within this. The default is the whole run."`
	KillAfter time.Duration `placeholder:"1m" help:"This far into the first run, kill the node of --cluster that leads the storm's shard."`

	Witnesses   int           `default:"800" help:"Witnesses, each reporting every 10 s, over all parts."`
	ReportDelay time.Duration `placeholder:"2m" help:"Send witness reports this late."`
	Reads       float64       `default:"200" help:"Member reads a second. History pages and scrapes each flow at a tenth of that."`

	Profiles string `type:"existingdir" placeholder:"FOLDER" help:"Save each node's profiles of CPU and allocations here, for every run that counts."`

	Population string `type:"path" placeholder:"FILE" help:"Save the clients' state here at the end. If the file exists, go on from it with the cluster that it has loaded."`

	Workers int    `placeholder:"N" help:"Sending threads. The default is one for each core, up to 16."`
	Seed    uint64 `default:"1" help:"Seed of the population and its traffic."`
	Parts   int    `default:"1" help:"How many generators share the population."`
	Part    int    `help:"This generator's number, from 0."`
	StartAt int64  `placeholder:"UNIX" help:"Start the first run at this Unix second, so that the parts run in step."`
}

func (o *Options) check() error {
	for _, rate := range o.Rates {
		if !(rate >= 1 && rate <= 1e7) {
			return fmt.Errorf("--rate %v: must be from 1 to 10,000,000", rate)
		}
	}
	switch {
	case len(o.Rates) == 0:
		return errors.New("--rate: missing")
	case o.Duration <= 0 || o.Duration > 24*time.Hour:
		return errors.New("--duration: must be positive and at most 24h")
	case o.WarmUp < 0:
		return errors.New("--warm-up: must not be negative")
	case o.Parts < 1 || o.Part < 0 || o.Part >= o.Parts:
		return errors.New("--part: must be from 0 to --parts less one")
	case len(o.Disturb) > len(o.Rates) || len(o.Disturb) > 0 && o.Search:
		return errors.New("--disturb: needs a rate for each kind, and no --search")
	case o.Search && o.Window <= 0:
		return errors.New("--search: needs --window, the length of the cluster's windows")
	case o.Search && o.Parts > 1:
		return errors.New("--search: needs a single part; give several generators a list of rates")
	case !(o.LargestSite >= 0 && o.LargestSite <= 10):
		return errors.New("--largest-site: must be from 0 to 10")
	case min(o.Peers, o.Members) < o.Parts || o.Torrents < 1 || max(o.Peers, o.Members, o.Torrents, o.StormPeers) > math.MaxInt32:
		return errors.New("--peers, --members and --torrents: each part needs at least one, and the most is 2^31-1")
	case !(o.Herd >= 0 && o.Herd <= 100) || !(o.Reads >= 0 && o.Reads <= 1e6):
		return errors.New("--herd must be from 0 to 100, and --reads from 0 to 1,000,000")
	case !(min(o.DeafPercent, o.PausePercent) >= 0 && max(o.DeafPercent, o.PausePercent) <= 100):
		return errors.New("--deaf-percent and --pause-percent: must be from 0 to 100")
	case min(o.Restarts, o.StormPeers, o.Witnesses, o.Workers, o.Pool) < 0 || min(o.ReportDelay, o.StormJoin) < 0:
		return errors.New("--restarts, --storm-peers, --storm-join, --witnesses, --workers, --pool and --report-delay: must not be negative")
	case o.KillAfter < 0 || o.KillAfter >= o.Duration:
		return errors.New("--kill-after: must be within --duration")
	}
	return nil
}

// Target is the tracker under test.
type Target struct {
	AnnounceURLs []string
	// Without APIURLs the tracker is taken to have no accounts: nothing is imported
	// or checked, and only announces flow.
	APIURLs []string
	Token   string
	// PIDs are the servers on this machine. Their children are measured too.
	PIDs []int
	// NodePIDs are the processes that Options.KillAfter may kill, by peer address.
	NodePIDs map[string]int
}
