# N780. Tests used ports that they had given back

**Found by** a search for tests that fail now and then.

**How it showed.** The benchmark's tests took a closed server's port for a dead node, and the terminator's and nginx's took one to listen on later. Linux hands such a port to the next listener, and `go test ./...` opens hundreds of those in other packages meanwhile. In a network namespace beside 2,500 changing listeners, announces reached a stranger at once, and `TestARedirectIsFollowedAndAcknowledgesNothing` failed on its answers. The stranger's test could have failed too. No run of one package alone can show this.

**Fix.** They take their ports as clusters do, below the kernel's range and claimed by a UDP socket. That function has moved to `local/freeport`, since `local` imports the terminator.

**Test.** Those tests themselves. Beside those listeners, no other package's tests sent a stray request.

**Cost.** None.
