package plain

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/lanternhold/lanternhold/internal/upkeep"
)

// WriteUpkeep prints the part of the status that the nodes keep in memory.
func WriteUpkeep(w io.Writer, o *upkeep.Overview) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if len(o.Certificates) > 0 {
		fmt.Fprintln(out, "\nnode\tport\tcertificate for\texpires\trenewed")
	}
	for _, c := range o.Certificates {
		fmt.Fprintf(out, "%d\t%s\t%s\t%s\t%s\n", c.Node, printable(c.Port), printable(strings.Join(c.Names, ",")), upkeep.Time(c.ExpiresAtMs), c.Renewal())
	}
	fmt.Fprintf(out, "\n%s%s\n", printable(strings.Join(o.Backups.Sentences(), " ")), either(o.Partial, " Not every node has answered.", ""))
	for _, warning := range o.Warnings {
		fmt.Fprintf(out, "\n%s\n", printable(warning))
	}
	return out.Flush()
}
