package bench

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"unsafe"
)

// Loading the largest site takes minutes. Options.Population keeps the clients' state between
// benchmarks, so that one loaded cluster can take many, with different flags and with failures between them.

// community is the options that say who the peers are. A later benchmark must repeat them.
type community struct {
	Peers, Members, Torrents, Parts, Part int
	Seed                                  uint64
	Mix                                   string
	// PeerBytes guards against a file from another build, since peers are saved as they lie in memory.
	PeerBytes uintptr
}

func (o *Options) community() community {
	return community{o.Peers, o.Members, o.Torrents, o.Parts, o.Part, o.Seed, o.Mix, unsafe.Sizeof(peer{})}
}

// savedHead begins the file. The peers and the debts follow it.
type savedHead struct {
	Community                      community
	Count, StormFrom, WitnessHosts int
	Restarts                       uint64
	LongIDs                        map[int]string
}

func bytesOf[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), uintptr(len(values))*unsafe.Sizeof(*new(T)))
}

// openPopulation goes on from the options' file if there is one, and otherwise makes a new population.
func openPopulation(o *Options) (*population, error) {
	file, err := os.Open(o.Population)
	if errors.Is(err, fs.ErrNotExist) {
		return newPopulation(o), nil
	}
	if err != nil {
		return nil, fmt.Errorf("--population: %w", err)
	}
	defer func() { _ = file.Close() }()
	p, err := readPopulation(o, bufio.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("--population %s: %w", o.Population, err)
	}
	return p, nil
}

func readPopulation(o *Options, from *bufio.Reader) (*population, error) {
	var head savedHead
	if err := gob.NewDecoder(from).Decode(&head); err != nil {
		return nil, err
	}
	if head.Community != o.community() {
		return nil, fmt.Errorf("it was written for %+v, and the flags ask for %+v", head.Community, o.community())
	}
	p := &population{
		options: o, continued: true, stormFrom: head.StormFrom, restarts: head.Restarts, witnessHosts: head.WitnessHosts,
		peers: make([]peer, head.Count, head.Count+o.StormPeers/o.Parts), debts: make([]debt, o.Torrents+1),
	}
	for _, bytes := range [][]byte{bytesOf(p.peers), bytesOf(p.debts)} {
		if _, err := io.ReadFull(from, bytes); err != nil {
			return nil, err
		}
	}
	for index, id := range head.LongIDs {
		p.longIDs.Store(index, id)
	}
	p.addStorm()
	return p, nil
}

// save writes the options' file, if they name one. No announce may be in flight.
func (p *population) save() error {
	if p.options.Population == "" {
		return nil
	}
	head := savedHead{p.options.community(), len(p.peers), p.stormFrom, p.witnessHosts, p.restarts, map[int]string{}}
	for index, id := range p.longIDs.Range {
		head.LongIDs[index.(int)] = id.(string) //nolint:forcetypeassert // as keepID stores them
	}
	file, err := os.Create(p.options.Population)
	if err != nil {
		return fmt.Errorf("--population: %w", err)
	}
	err = gob.NewEncoder(file).Encode(head)
	for _, bytes := range [][]byte{bytesOf(p.peers), bytesOf(p.debts)} {
		if err == nil {
			_, err = file.Write(bytes)
		}
	}
	return errors.Join(err, file.Close())
}
