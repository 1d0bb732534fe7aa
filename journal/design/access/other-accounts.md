# Keeping other accounts out of a cluster without certificates

A cluster reads any path that an operator names, with its owner's rights. In 0.1.0 every account on
the machine was an operator of a loopback cluster: a test that ran as `nobody` read a file of mode
600 through it. The node ports and etcd's two were as open as the HTTP one.

| Option | For | Against |
| --- | --- | --- |
| A secret in `cluster.url` | Portable | Breaks each `curl` line and bookmark, and a cluster started from a file has nowhere to put it. It leaks through `ps` and shell history. A node would also hand it to whoever took a dead node's port. |
| Certificates made at each start | One mechanism | Browsers warn, clients need `ca`, and TLS handshakes already lead the front process's profile. |
| Unix sockets everywhere | The kernel checks | Browsers cannot use them. |
| **Ask the kernel whose socket is at the other end** | No secret and no change for the owner | Linux only, as Foresum is. etcd cannot do it. |

We ask the kernel, at both ends of each link and for each API request. `sock_diag` takes 17 µs.
Reading `/proc/net/tcp` took 12.6 ms on the same busy 32-core host, so it serves only where netlink
gives no answer.

Two traps: a socket that its process has closed, or has not yet accepted, can be reported with uid
0. So a socket with no inode counts for nothing, and a node that dials looks at the listener. And
the check must run on the dialling side too, or another account that binds a dead coordinator's
port can send workers tasks.

etcd listens on Unix sockets. They are in `/tmp/foresum-UID`, not in the coordinator's folder: a
socket's path may have only 108 bytes, peers must agree on one folder, and a folder with a socket in
it cannot be copied by ordinary tools. A member that 0.1.0 founded listens on both until its new
address is committed, so a crash at any point leaves it reachable.

We guessed that etcd removes a stale socket as it starts. 3.4 does not, so its supervisor does.
