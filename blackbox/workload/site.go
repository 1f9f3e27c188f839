package workload

import (
	"fmt"
	"io"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

// WriteSiteRows writes the SQL that fills a UNIT3D site's tables with the first members and torrents, and
// the torrents that have files. A bridge removes all others, so these must exceed what the workload imports.
func WriteSiteRows(out io.Writer, members, torrents int32) error {
	const torrentRow = "INSERT INTO torrents (id, name, file_name, info_hash, size) VALUES (%[1]d, 't%[1]d', 't%[1]d', x'%[2]s', %[3]d);\n"
	rows := []byte("BEGIN;\n")
	for id := int32(1); id <= members; id++ {
		rows = fmt.Appendf(rows, "INSERT INTO users (id, username, passkey) VALUES (%[1]d, 'user%[1]d', '%[2]s');\n", id, client.Passkey(id))
	}
	for torrent := range torrents {
		rows = fmt.Appendf(rows, torrentRow, torrent+1, client.Hex(client.InfoHash(torrent)), torrentBytes)
	}
	for torrent := int32(client.FirstFile); torrent < client.FirstFile+client.FilesMax; torrent++ {
		rows = fmt.Appendf(rows, torrentRow, torrent+1, client.Hex(client.InfoHash(torrent)), client.FileBytes)
	}
	_, err := out.Write(append(rows, "COMMIT;\n"...))
	return err
}

// readSite records what the site has paid and charged a member, once that equals the ledger or the run is given up.
func (w *Workload) readSite(member int32) {
	payment := record.Payment{Member: member}
	for again := true; again; {
		_, ok := w.call(client.Call{Token: w.Token, Path: fmt.Sprint("/v1/members/", member), Reply: &payment.Ledger})
		err := w.Site.QueryRow("SELECT uploaded, downloaded FROM users WHERE id = ?", member).Scan(&payment.Site.Awarded, &payment.Site.Charged)
		payment.Read = ok && err == nil
		again = (!payment.Read || payment.Site != payment.Ledger) && sleep(w.ctx, drainPause)
	}
	w.payments.Add(payment)
}
