package restartmarker

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// The file is the data directory's path, then two slots that are written in
// turn, so that a process killed in mid-write leaves the other one whole. A
// slot is a checksum, the record's length, a serial number and the record.
const (
	pathBytes       = 4096
	slotBytes       = 8192
	slotHeaderBytes = 16
	fileBytes       = pathBytes + 2*slotBytes
	recordBytesMax  = slotBytes - slotHeaderBytes // room for 800 replica ids
)

// File is the clean-restart marker of one data directory. It is not safe for concurrent use.
type File struct {
	memory []byte
	serial uint64
}

// DefaultDir is this user's folder for proofs. Linux empties it at boot.
func DefaultDir() string { return fmt.Sprintf("/dev/shm/lanternhold-%d", os.Geteuid()) }

// Open maps the clean-restart marker of dataDir, which the caller has locked, and returns its
// record if it has one. It also deletes proofs that are no longer of use.
func Open(dir, dataDir string) (*File, []byte, error) {
	dataDir, err := filepath.Abs(dataDir)
	if err != nil {
		return nil, nil, err
	}
	if err := makePrivate(dir); err != nil {
		return nil, nil, err
	}
	sweep(dir)
	memory, err := mapFile(pathOf(dir, dataDir), dataDir)
	if err != nil {
		return nil, nil, err
	}
	f := &File{memory: memory}
	return f, f.load(), nil
}

// Read returns the record of dataDir, if this machine has one, and changes nothing.
func Read(dir, dataDir string) ([]byte, error) {
	dataDir, err := filepath.Abs(dataDir)
	if err != nil {
		return nil, err
	}
	contents, err := os.ReadFile(pathOf(dir, dataDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil || len(contents) != fileBytes {
		return nil, err
	}
	return (&File{memory: contents}).load(), nil
}

func pathOf(dir, dataDir string) string {
	name := sha256.Sum256([]byte(dataDir))
	return filepath.Join(dir, fmt.Sprintf("%x", name[:16]))
}

// load returns the later of the whole records.
func (f *File) load() (record []byte) {
	for i := range uint64(2) {
		slot := f.slot(i)
		length, serial := binary.LittleEndian.Uint32(slot[4:]), binary.LittleEndian.Uint64(slot[8:])
		if length <= recordBytesMax && serial > f.serial &&
			binary.LittleEndian.Uint32(slot) == crc32.ChecksumIEEE(slot[4:slotHeaderBytes+length]) {
			f.serial, record = serial, bytes.Clone(slot[slotHeaderBytes:][:length])
		}
	}
	return record
}

// Store replaces the record, without a system call. One that is too large is
// stored as empty, which proves nothing.
func (f *File) Store(record []byte) {
	if len(record) > recordBytesMax {
		record = nil
	}
	f.serial++
	slot := f.slot(f.serial)[:slotHeaderBytes+len(record)]
	binary.LittleEndian.PutUint32(slot[4:], uint32(len(record)))
	binary.LittleEndian.PutUint64(slot[8:], f.serial)
	copy(slot[slotHeaderBytes:], record)
	binary.LittleEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[4:]))
}

// Close unmaps the file, which stays for the next process.
func (f *File) Close() error { return syscall.Munmap(f.memory) }

func (f *File) slot(serial uint64) []byte {
	return f.memory[pathBytes+serial%2*slotBytes:][:slotBytes]
}

// makePrivate refuses a folder in which another user could plant a clean-restart marker.
func makePrivate(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok || !info.IsDir() || int(stat.Uid) != os.Geteuid() || info.Mode().Perm()&0o077 != 0 {
		return fmt.Errorf("%s must be a folder that only this user can open", dir)
	}
	return nil
}

func mapFile(path, dataDir string) (memory []byte, err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// Writing every page now turns a full file system into an error here, where
	// a write through the mapping would kill the process.
	contents := make([]byte, fileBytes)
	_, _ = file.ReadAt(contents, 0) // a new or short file has no valid slot
	copy(contents[:pathBytes-1], dataDir)
	if _, err := file.WriteAt(contents, 0); err != nil {
		return nil, err
	}
	return syscall.Mmap(int(file.Fd()), 0, fileBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
}

// sweep deletes the proofs of data directories whose parent is gone too, such
// as those of tests and demos. One that is merely wiped or moved aside may return.
func sweep(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		contents, _ := os.ReadFile(path)
		dataDir, _, _ := bytes.Cut(contents, []byte{0})
		if _, err := os.Stat(filepath.Dir(string(dataDir))); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path)
		}
	}
}
