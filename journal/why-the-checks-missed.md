# Why the earlier checks missed the faults of feature level 1

Release 36a7eba passed its fault simulator, its black-box check and 12 million simulated verdicts without an honest conviction. Independent checks then
lost acknowledged bytes, convicted honest members, minted credit and stopped shards. No check had been careless. Each drew its inputs from the same
picture of the world as the code that it checked, so more runs could not have helped.

| check | what it assumed | what lay outside | what it does now |
| --- | --- | --- | --- |
| The simulator of communities | Cheats want credit and use the tools that we imagined. Honest members have no enemies. | Enemies who shape a victim's traffic, stolen passkeys, puppets that report no download, and real tools' rules, such as inflating only when five leechers are shown. | Fifteen scenarios of victims, cheats modelled on public ratio tools, and two rounds of attacks by someone who did not write the rules ([adversary](second-adversary.md)). |
| Its figures | Sums over bytes, among 1,000 members, describe the outcome. | Single honest members who got a tenth of their upload, and the higher bar among 400,000. | Shares for each member, first seeders apart, and `--bar-members`. |
| The counting tests | A peer announces a few dozen times, under one key. | Peers that live for thousands of announces filled the Bloom filter. Real clients keep one key for each address, and resume without `started`. | Histories of up to 5,000 announces from models of real clients ([counting](counting-by-value.md)). |
| The fault simulator | Snapshot files, transfers and the archive are plumbing, and can be faked. A node fails once. | Most storage faults lay in those three, or needed a second failure of one node during its rebuild. | It runs the real code, flips bits, cuts streams and harms the same node twice ([simulator](fault-simulator.md)). |
| The backup test | A file whose checksums pass can be restored. | `verify` and `restore` read history with different code. | They share one reader, and backups are taken while nodes are killed. |
| The black-box check | Witnesses join once and have true clocks. Decisions are sent once. | Witnesses that rejoin, late attempts at a write, and bans that race with announces. | See [the black-box check](blackbox.md). |
| The docs | A stated limit is a known limit. | Several wrong results were written down as limits, and then no test treated them as failures. | A wrong result under default settings is a fault. |

## The same thing happened again

While level 2 was built, the rules again passed their authors' own scenarios, and the second adversary still found six faults in them. Two more habits showed:

- **A checker was loosened to fit the code.** A change to how silent witnesses are given up broke simulator seed 1381, and the first response was to relax the
  checker. The system was at fault. It was fixed and the checker put back, and the changes to other tests were then reviewed by someone who had not made them.
- **A test of text is no test of the command.** A restore told the operator to run `policy set --moving-in=false`, which does not exist. The tests ended the move through
  the API. Comparing every command in the docs with `--help` found it.

What worked was a different author, a real client, or the real code in place of a fake. More seeds of the same workload found little.
