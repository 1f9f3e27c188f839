// Package clients holds the tests that run Debian's libtorrent, Transmission, aria2
// and rTorrent against a real cluster with real witnesses. They need root, which
// puts them in a network namespace of their own, and the build tag debian:
//
//	go test -tags debian -v ./internal/load/clients
//
// # Recordings
//
// The scripts behind core/torrent/testdata/recordings also run against real nodes: directly, beside a URL scanner,
// and behind nginx with and without tracker ids. CI plays one script, and this plays all that have no failed start
// or stop:
//
//	go test -tags debian ./internal/load/clients -run RealClientsAreCounted/direct -counting-scripts .
//
// To record them again, as root and in about seven minutes:
//
//	go test -tags debian ./internal/load/clients -run TestRecord -timeout 20m -record "$PWD/internal/core/torrent/testdata/recordings"
//
// The scripts are in internal/load/clients/scripts_test.go, and -run TestRecord/aria2-seeder-pauses makes one
// recording. Timing differs from run to run, so the exceptions may too.
package clients
