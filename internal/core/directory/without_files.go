package directory

// TorrentsWithoutFiles counts the served torrents of the local copy whose members no witness can audit.
func (d *Directory) TorrentsWithoutFiles() int {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.torrents.withoutFiles
}

// lacksFile is 1 for a torrent that TorrentsWithoutFiles counts, and otherwise 0.
func (t *Torrent) lacksFile() int {
	return int(bit(!t.Deleted && t.Status == Approved && !t.HasPieces()))
}
