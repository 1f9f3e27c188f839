package api

import (
	"cmp"
	"context"
	"errors"

	"github.com/lanternhold/lanternhold/internal/api/torrentfile"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// TorrentUpload is a torrent file.
type TorrentUpload struct {
	TorrentRef
	KeepDeleted bool   `query:"keep_deleted" help:"Answer 409 for a deleted torrent, instead of registering it again."`
	KnownOnly   bool   `query:"known_only" help:"Answer 404 for an unknown torrent, instead of registering it."`
	File        []byte `body:"application/x-bittorrent"`
}

// PutTorrent registers a torrent from its file.
var PutTorrent = operation("torrents.put", "PUT /v1/torrents/{info_hash}", ScopeManage,
	"Register a torrent from its file, which gives witnesses the piece hashes, and the torrent a name if it has none. A deleted one starts again with plain rules.",
	func(c call, r *TorrentUpload) (Torrent, error) {
		file, err := torrentfile.Parse(r.File)
		if err != nil {
			return Torrent{}, invalid("body", "%v", err)
		}
		if file.InfoHash != r.InfoHash {
			return Torrent{}, invalid("info_hash", "the file's is %s, not %s", file.InfoHash, r.InfoHash)
		}
		if err := c.storeFile(r, file); err != nil {
			return Torrent{}, err
		}
		t, reason, err := c.Directory.Torrent(r.InfoHash)
		t.Privacy = file.Privacy // which the directory does not keep below level 2
		described := c.describeTorrent(&t, reason)
		if described.Warning == "" && !torrentfile.HasSource(file.Info) {
			described.Warning = WarningNoSource
		}
		return described, err
	}, bodyUpTo(torrentfile.BytesMax))

// storeFile returns once the torrent's shard has had any deletion before this upload, which
// would otherwise empty the new swarm.
func (c call) storeFile(r *TorrentUpload, file directory.File) error {
	if err := c.registerFile(r, file); err != nil || !c.Directory.DeletedLately(r.InfoHash) {
		return err
	}
	return c.unlist(c.Layout.TorrentGroup(r.InfoHash))
}

func (c call) registerFile(r *TorrentUpload, file directory.File) error {
	known, _, unknown := c.Directory.Torrent(r.InfoHash)
	if known.HasPieces() && !known.Deleted {
		var err error
		if file.Missing, err = directory.FileIsMissing(c.Cluster, r.InfoHash); err != nil {
			return err
		}
	}
	if !new(c.Directory.Policy()).Follows(model.KnownPadding) {
		file.Padding = 0
	}
	if new(c.Directory.Policy()).Follows(model.NamesFromFiles) && c.Directory.TorrentName(r.InfoHash) == "" {
		file.Name = torrentfile.NameOf(file.Info)
	}
	switch {
	case c.repeated():
		_, refusal := c.Directory.Outcome(c.act.ID)
		return refusal
	case unknown != nil && r.KnownOnly:
		return unknown
	case known.Deleted && r.KeepDeleted:
		return directory.ErrDeleted
	case known.HasPieces() && !file.Missing && file.Name != "" && !known.Deleted:
		_, err := directory.NameByFile.Call(c.Cluster, fsm.Directory, &directory.Name{InfoHash: r.InfoHash, Text: file.Name})
		if err := c.catchUpAfter(err); err != nil {
			return err
		}
		return c.noteIfKeyed()
	case known.HasPieces() && !file.Missing:
		return c.noteIfKeyed() // a repeat would put the whole file through the log again
	}
	file.KeepDeleted = r.KeepDeleted
	return c.catchUpAfter(directory.PutFile.Do(c.Cluster, c.act, &file))
}

// readFile returns a torrent's info dictionary.
func (s *Service) readFile(hash model.InfoHash) ([]byte, error) {
	return directory.ReadFile(s.Cluster, hash)
}

// storedFilesMax is how many files one command reports on.
const storedFilesMax = 500

// ReadStoredPrivacy records the private flag of the files that were stored below level 2.
func (s *Service) ReadStoredPrivacy(ctx context.Context) error {
	for s.takesWrites() && ctx.Err() == nil {
		hashes := s.Directory.FilesOfUnknownPrivacy(storedFilesMax)
		if len(hashes) == 0 {
			break
		}
		found := make(directory.FilePrivacies, len(hashes))
		for i, hash := range hashes {
			file, err := s.readFile(hash)
			if errors.Is(err, fsm.ErrUnavailable) {
				return err
			}
			// A file that is gone or unreadable shows no flag.
			info, _ := torrentfile.ParseInfo(file)
			found[i] = directory.FilePrivacy{InfoHash: hash, Privacy: cmp.Or(info.Privacy, directory.Public)}
		}
		if _, err := directory.SetPrivacy.Call(s.Cluster, fsm.Directory, &found); err != nil {
			return err
		}
		if err := s.Cluster.Barrier(fsm.Directory); err != nil {
			return err
		}
	}
	return nil
}

// ReadStoredPadding records the padding of the files that were stored below level 5.
func (s *Service) ReadStoredPadding(ctx context.Context) error {
	for s.takesWrites() && ctx.Err() == nil {
		step, more := s.Directory.FilesOfUnknownPadding(storedFilesMax)
		if !more {
			break
		}
		for i := range step.Files {
			file, err := s.readFile(step.Files[i].InfoHash)
			if errors.Is(err, fsm.ErrUnavailable) {
				return err
			}
			info, _ := torrentfile.ParseInfo(file) // one that is gone or unreadable has none
			step.Files[i].Bytes = info.Padding
		}
		if _, err := directory.SetPadding.Call(s.Cluster, fsm.Directory, &step); err != nil {
			return err
		}
		if err := s.Cluster.Barrier(fsm.Directory); err != nil {
			return err
		}
	}
	return nil
}
