package freeport

import "testing"

func TestAnAddressThatIsHeldAgainIsNotPicked(t *testing.T) {
	addrs, err := Addrs("127.0.0.1", 1)
	if err != nil {
		t.Fatal(err)
	}
	if err := claims.sockets[len(claims.sockets)-1].Close(); err != nil { // as when the process that picked it ends
		t.Fatal(err)
	}
	Hold(addrs...)
	if claim(addrs[0]) == nil {
		t.Errorf("%s was picked a second time", addrs[0])
	}
}
