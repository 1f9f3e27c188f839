package directory

import (
	"bytes"
	"encoding/binary"
	"flag"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"strconv"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

var restoreTorrents = flag.Int("restore-torrents", 5_000_000, "the torrents of BenchmarkRestore")

// BenchmarkRestore restores the directory of the largest site as a start does: from a stream, into memory that is new.
func BenchmarkRestore(b *testing.B) {
	d, random := New(model.DefaultPolicy(1_800_000, 1_800_000), nil), rand.New(rand.NewPCG(1, 2))
	for i := range 400_000 {
		d.setPasskey(model.MemberID(i+1), passkey(i+1))
	}
	for i := range uint64(*restoreTorrents) {
		t := Torrent{
			SiteID: i + 1, Size: 1 << 20 << random.IntN(16), PieceLength: 1 << 16 << random.IntN(9), AddedAtMs: 1_800_000_000_000 + int64(i),
			File: i + 1, Multipliers: plain(), Freeleech: random.IntN(10) == 0, Privacy: Private,
		}
		binary.LittleEndian.PutUint64(t.InfoHash[:], random.Uint64())
		d.torrents.add(t)
	}
	for _, kind := range []string{"nameless", "named"} {
		for row := 0; kind == "named" && row < d.torrents.rows; row++ {
			d.torrentNames.set(uint32(row), "The.Name.Of.A.Release.2026.1080p.BluRay.x264-"+strconv.Itoa(row))
		}
		snapshot := d.Snapshot(nil)
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				debug.FreeOSMemory()
				b.StartTimer()
				file := bytes.NewReader(snapshot)
				if err := New(d.policy, nil).RestoreFrom(new(codec.StreamDecoder(len(snapshot), 256<<10, func(chunk []byte) error {
					_, err := io.ReadFull(file, chunk)
					return err
				}))); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
