//go:build debian && linux

package clients

// scripts are what the recorded clients live through. Their steps are:
//
//	start [TIER...]              launch, and wait for a request; a tier is the names of its URLs, a and b
//	trade, finish                move the next of tradeSizes each way, or the rest of the download
//	announce, attempt            wait for a request that gets its answer, or for any
//	FATE [URL] [EVENT] [all]     what becomes of the next such request, or of all until mend
//	pause, resume, recheck, add-url, edit-url, remove-url, quit, kill, wait
//	spoil, offline, online       what befalls its disk, or its network interface
//	new-passkey, disable, enable what staff do
var scripts = []struct{ name, only, role, steps string }{
	{"pauses", "", "", "start a; trade; announce; trade; pause; wait; resume; trade; announce; pause; resume; trade"},
	{"short-runs", "", "", "start a; trade; pause; resume; trade; pause; wait; resume; wait; pause; wait; resume; trade"},
	{"recheck", rechecking, "", "start a; trade; announce; trade; recheck; wait; trade; announce; finish; recheck; wait; trade"},
	{"repair", "libtorrent Transmission", "", "start a; trade; finish; announce; spoil; recheck; wait; resume; announce; trade; announce; trade"},
	{"restart", "", "", "start a; trade; announce; trade; quit; start; trade; announce; finish; quit; start; trade"},
	{"crash", "libtorrent rTorrent aria2", "", "start a; trade; announce; trade; kill; start; trade; announce; trade"},
	{"crash", "Transmission", "", "start a; trade; announce; trade; kill; start; recheck; wait; trade; announce; trade"},
	{"stop-unheard", "", "", "start a; trade; announce; trade; unheard stopped; pause; wait; resume; trade; announce; trade"},
	{"stop-shed", "", "", "start a; trade; announce; trade; shed stopped; pause; wait; resume; trade; announce; trade"},
	{"stop-slow", "", "", "start a; trade; announce; trade; slow stopped; pause; resume; trade; announce; trade"},
	{"resume-unheard", "", "", "start a; trade; announce; pause; wait; unheard started; resume; trade; announce; trade"},
	{"resume-shed", "", "", "start a; trade; announce; pause; wait; shed started; resume; trade; announce; trade"},
	{"first-unheard", "", "", "unheard; start a; trade; announce; trade; unheard; attempt; pause; wait; resume; trade"},
	{"completed-shed", "", "leecher", "start a; trade; announce; shed completed; finish; pause; wait; resume; trade"},
	{"completed-unheard", "", "leecher", "start a; trade; announce; unheard completed; finish; trade; announce; pause; wait; resume; trade"},
	{"outage", "", "", "start a; trade; announce; lost all; trade; attempt; pause; wait; resume; trade; mend; announce; trade"},
	{"disabled", "", "", "start a; trade; announce; disable; trade; attempt; pause; wait; resume; trade; enable; announce; trade"},
	{"disabled-for-good", "libtorrent rTorrent", "", "start a; trade; announce; disable; trade; pause; wait; resume; trade; announce; trade"},
	{"two-tiers", "", "", "start a b; trade; announce; trade; pause; wait; resume; trade; announce; shed a; attempt; trade"},
	{"two-tiers-stop-shed", tiered, "", "start a b; trade; announce; trade; shed b stopped; pause; wait; resume; trade; announce; trade; announce"},
	{"two-tiers-one-down", "", "", "start a b; trade; announce; lost a all; trade; announce; pause; wait; resume; trade; mend; announce; trade"},
	{"backup-url", "", "", "start ab; trade; shed; announce; trade; pause; wait; resume; trade; unheard; announce; trade"},
	{"added-url", rechecking, "", "start a; trade; announce; trade; add-url b; announce; trade; announce; pause; wait; resume; trade"},
	{"edited-url", rechecking, "", "start a; trade; announce; trade; edit-url b; announce; trade; announce; pause; wait; resume; trade"},
	{"removed-url", "Transmission", "", "start a; trade; announce; trade; add-url b; announce; trade; remove-url; announce; trade"},
	{"new-passkey", rechecking, "", "start a; trade; announce; new-passkey; trade; attempt; edit-url a; announce; trade; announce; pause; wait; resume; trade"},
	{"added-passkey", rechecking, "", "start a; trade; announce; new-passkey; trade; add-url a; announce; trade; announce; pause; wait; resume; trade"},
	{"new-torrent-file", "aria2", "", "start a; trade; announce; new-passkey; trade; quit; start a; trade; announce; trade"},
	{"reconnect", "libtorrent", "", "start a; trade; announce; trade; offline; wait; online; announce; trade"},
	{"two-addresses", "libtorrent", "", "second-address; start a; trade; slow; announce; trade; pause; wait; resume; trade; announce; trade"},
}

const (
	rechecking = "libtorrent Transmission rTorrent" // aria2 has no such buttons
	tiered     = "libtorrent Transmission"          // the others use one URL at a time
)
