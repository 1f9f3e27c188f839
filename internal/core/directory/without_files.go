package directory

// TorrentsWithoutFiles counts the served torrents of the local copy whose members no witness can audit.
// It holds the lock for a few microseconds at a time, so no announce waits for it.
func (d *Directory) TorrentsWithoutFiles() (count int) {
	const rowsAtOnce = 1024
	for row, more := 0, true; more; {
		d.mu.RLock()
		for end := min(row+rowsAtOnce, d.torrents.rows); row < end; row++ {
			if t := d.torrents.at(uint32(row)); !t.Deleted && t.Status == Approved && !t.HasPieces() {
				count++
			}
		}
		more = row < d.torrents.rows
		d.mu.RUnlock()
	}
	return count
}
