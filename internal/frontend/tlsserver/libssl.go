//go:build libssl

// With AWS-LC this build nearly halves the cost of a handshake. With OpenSSL it gains only for an RSA
// certificate, whose handshake then costs 60% less. It is off by default, since it needs cgo and
// has C read what strangers send. Turn it on when handshakes fill the cores. See journal/tls-libraries.md.

package tlsserver

// #cgo LDFLAGS: -lssl -lcrypto
// #include <stdlib.h>
// #include "libssl.h"
import "C"

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"unsafe"
)

// library is freed with its Identity, which each connection refers to.
type library struct{ server *C.server }

func (i *Identity) prepare(pair tls.Certificate, keys TicketKeys) error {
	i.server = (*C.server)(C.malloc(C.sizeof_server))
	clear(unsafe.Slice((*byte)(unsafe.Pointer(i.server)), C.sizeof_server))
	runtime.AddCleanup(i, func(s *C.server) { C.server_free(s) }, i.server)
	defer runtime.KeepAlive(i)

	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	err = errors.Join(err, deriveTicketKey(&i.server.local, []byte(rand.Text())))
	for n := range keys {
		err = errors.Join(err, deriveTicketKey(&i.server.shared[n], keys[n][:]))
	}
	if err != nil {
		return err
	}
	chain, groups := slices.Concat(pair.Certificate...), C.CString(groupNames())
	defer C.free(unsafe.Pointer(groups))
	if C.server_start(i.server, first(chain), C.long(len(chain)), first(key), C.long(len(key)), groups) == 0 {
		return fmt.Errorf("libssl: %s", C.GoString(&i.server.reason[0]))
	}
	return nil
}

func first(data []byte) *C.uint8_t { return (*C.uint8_t)(unsafe.SliceData(data)) }

func deriveTicketKey(key *C.ticket_key, secret []byte) error {
	derived, err := hkdf.Key(sha256.New, secret, nil, "lanternhold libssl tickets", C.sizeof_ticket_key)
	copy(unsafe.Slice((*byte)(unsafe.Pointer(key)), C.sizeof_ticket_key), derived)
	return err
}

// groupNames spells keyExchanges as libssl does.
func groupNames() string {
	var names []string
	for _, exchange := range keyExchanges {
		names = append(names, strings.Replace(exchange.String(), "CurveP", "P-", 1))
	}
	return strings.Join(names, ":")
}
