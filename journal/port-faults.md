# Five faults of the announce port

**An idle TLS client that hangs up looked late.** Its closing alert hides when its request came, so the port dated the request from its own last reply. Closing idle connections after half a grace was considered, and would cost
handshakes and race with a client's next request. Trusting the last data's age unless the process had stalled would miss a starved goroutine. The port now looks at each idle connection four times in a grace, and dates the request from when it last found
nothing there. The handshake loop has that time for free. A time-out alone is no proof, since Go reports one without reading when the process wakes from a pause.

**Late bytes cost the reply.** A close on unread bytes resets the connection, and the kernel dropped the reply that it was holding back for the FIN: 45 to 72 of 100 replies. Looking for unread bytes before the close leaves a race.
The port now shuts its side down first, which sends the reply, and lingers if bytes have come: 0 of 100. That is two more system calls for each such connection, whose cost was not measured.

**A second `?`** was handled by `access-log` for one spelling. Both now share the port's parser, where it ends any pair but a binary value.

**A private address hid a public one.** Keeping every address would have changed the address index and each caller's buffers. A narrower address now replaces a wider one only once that has been silent for as long as a peer stays listed.
A leecher on the same private network is then shown the public address.

**A silent proxy was not logged.** No single request shows it, so each node takes a census of 64 members at a time. The thresholds are chosen: a seedbox provider may hold half of a site's members at one public address.

## A burst of stalled handshakes on starved cores

`TestStalledHandshakesLockNobodyOut` failed once in the libssl build, beside a dozen other steps of CI: its sound connection was closed. With twelve processes on two cores it failed 3 of 458 runs of the release, 2 of 450 of the pure Go build and 1 of 426 with libssl.
We guessed that `connections.add` refuses past its hard limit without trying to evict. With that changed, 12 of 4,133 runs still failed, so that is not the whole cause.

The main cause was two orders that disagreed. The queue begins late connections newest first, and a full port ended the handshake that had begun first. After a stall of 20 ms, that was the newest connection of all.
Handshakes now end in the order in which the kernel accepted them. The hard limit was the second cause: a port now takes a place before it accepts, so a connection that finds none waits in the kernel.
Each cause has a test that fails every time without its fix. The unchanged test then passed 4,200 runs of 4,200, with twelve processes on two cores.
