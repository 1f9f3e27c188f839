package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

type addressFile struct {
	Path string `arg:"" help:"Lines of a member's id and an address, oldest first (- for standard input)."`
}

// confirm reads the whole file first, so that a bad line confirms nothing.
func (f *addressFile) confirm(ctx context.Context, cluster *client.Client) ([]byte, error) {
	file := os.Stdin
	if f.Path != "-" {
		var err error
		if file, err = os.Open(f.Path); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	addresses, err := readAddresses(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path, err)
	}
	skipped, err := cluster.ConfirmAddresses(ctx, addresses)
	if err != nil {
		return nil, err
	}
	reply, err := json.Marshal(map[string]int{"confirmed": len(addresses) - skipped, "skipped": skipped})
	return append(reply, '\n'), err
}

func readAddresses(r io.Reader) (addresses []client.MemberAddress, _ error) {
	lines := bufio.NewScanner(r)
	for number := 1; lines.Scan(); number++ {
		fields := strings.Fields(strings.ReplaceAll(strings.TrimPrefix(lines.Text(), "\uFEFF"), ",", " "))
		if len(fields) == 0 {
			continue
		}
		id, badID := strconv.ParseUint(fields[0], 10, 63)
		ip, badIP := netip.ParseAddr(strings.Join(fields[1:], " "))
		if badID != nil || badIP != nil || id == 0 {
			return nil, fmt.Errorf("line %d: must be a member's id and one address, such as \"17 192.0.2.1\"", number)
		}
		addresses = append(addresses, client.MemberAddress{Member: model.MemberID(id), IP: ip})
	}
	return addresses, lines.Err()
}
