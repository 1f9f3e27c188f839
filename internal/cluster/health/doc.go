// Package health finds the node that is sick but not dead. It has no clock or I/O of its own.
// What it finds only places leaders, paces traffic and steers a load balancer. No promise depends on it.
//
// A sick node is a poor judge of itself, so nodes judge each other, and send their findings with their heartbeats.
// Every node probes every other 20 times a second. It finds a peer slow if the link to it is much
// worse than its median link, so distance or overload that all share counts against nobody. A node
// that a majority finds slow is sick, and the status names the symptom.
//
//   - delay: For 3 s no round trip is under 25 ms plus 8 times the median link's, or under
//     100 ms more than a median link of up to 125 ms. Or it is heard
//     while its probes are 0.6 s overdue, and they stay so for 0.3 s, which is a backlog.
//   - loss: TCP sends 0.8% of its segments again, at least 12, and 4 times the median (Linux).
//   - starvation: For 3 s its threads wait for a processor 1.25 times as long as they run, and 4 times
//     the median and the judge's own worst second (Linux).
//   - stalls: For 7 s, 3% of round trips are 40 ms and one round trip late, and 4 times the median. Or as many
//     of its own probes leave 40 ms late, which no distance hides.
//
// Delay is measured from the shortest round trip between the two nodes' zones, so a distant zone is not sick.
// A leader also has it if announces keep its link full for 3 s, unless another link was lately full at a similar rate.
//
// A pause that the judge has shared does not make a peer's stalls last.
//
// A node's own work does not count against it. The seconds in which it sends an import, catches up or moves a
// snapshot are left out, but for stalls in which it was paused. While it uses half its cores it does not starve,
// and stalls only if it was paused.
//
// A sick node is on probation until it has been well for a minute, which doubles with each quick
// relapse, up to 16 minutes. A restart ends it. Once a sixth of the nodes, and at least two, are on
// probation, only delay and loss add more. With two nodes left nobody new is found sick.
package health
