# What another user of a node can reach

A review that played a second, unprivileged user found that one local packet stopped any job. The socket
for `drain --here` accepted anyone and asked who it was afterwards. The packet carried a TCP socket with
unsent data and `SO_LINGER`, and the agent's one thread blocked in closing it. The wrong belief was that
a stranger's input is harmless until it is acted on. On a Unix socket, to receive is to own, and even
closing the connection unread closes what is queued in it.

## The socket for `drain --here`

Only the last option was built.

| Option | Why not |
|---|---|
| Check the uid before reading | The descriptor is already queued, and closing the connection blocks |
| `SO_PASSRIGHTS=0` | It came with Linux 6.16, and ferry runs from 5.6. Sites would depend on a fallback that newer machines never run |
| Close strangers' sockets on other threads | Each attack holds a thread for as long as it likes. With a bound on threads, the stranger can shut root out. The listener's own close blocks too, on connections never accepted |
| A socket file in a directory of mode 700 | It is left behind by a killed agent, and cleaners of `/tmp` remove it |
| A pipe, opened through `/proc/PID/fd` | Root would open for writing whatever a false agent holds |
| TCP on loopback, which carries no descriptors | The caller's uid takes a netlink query, and strangers still fill the queue |
| A datagram socket with a filter on a secret token | Chosen |

The kernel runs a socket's filter in the sender's `sendmsg`, so a dropped packet's descriptors are closed by
the sender. Nothing of a stranger's is ever queued. That also removed the list of visitors, its bound and its
eviction rule. A filter cannot see a uid, hence the token. It is in the name of a memfd, and the kernel
shows a process's descriptors only to root and to its own user. The price is that the kernel compares the
group too, so after `newgrp` a user's own `drain --here` fails, and says why. For the same reason the agent
must stay dumpable.

## The answer

A false agent can attack root's command in the same way. The first plan was to hand the agent a pipe to
answer on, since pipes carry no descriptors. A trial ended that: whoever holds the write end can `splice`
into it from a silent socket, and holds the pipe's mutex meanwhile. A non-blocking `read` then took the
whole 3.0 s that the socket stayed silent.

So the answer comes on a socket pair, and the command reads it with `MSG_PEEK` and never closes its end.
The queue keeps the last reference to any descriptor until the process exits, and an exiting process does
not linger. This costs a descriptor for each agent, so other users get 64 each. Agents beyond that still
get the order, without a socket to answer on: a bound on waiting must not become a way to hide an agent.

## Finding agents

`/proc/net/unix` is read by position, so sockets that close during the read make it skip others. With 900
sockets churning, the review saw a true agent skipped in 1 of 204 tries, and the command exited 0. Reading
twice only lowers the odds. `/proc` and `/proc/PID/fd` are read by number, and cannot skip an entry that
stays. The search takes 19 ms among 700 processes with 3,200 descriptors, against under 1 ms before.
A user with thousands of processes full of descriptors can stretch it.

Processes alone would have brought a new silent miss: a command in a container sees the socket and not the
process. So the list of sockets is still read, and a name with no process behind it is a failure.

## Which node answers

TLS proved the job. With one standing agent down, a relay on its port brought in another agent with the same
key. The test for that showed a worse case, which the review had not: with the relay pointed at another node
of the same job, `ferry drain n3` moved the rank off n1. So the check belongs on every call, and not only on
the offer of a job.

| Option | Why not |
|---|---|
| The called agent says which node it is | It says so as the handshake begins, and may join a job before it ends |
| A new field in `Introduction` | That layout is fixed so that versions can tell that they differ |
| Require `--name` of every standing agent | It breaks every present setup, to mend a rare attack |
| The agent resolves the node's host name | It blocks the loop, and hosts often disagree about their own names |
| The caller puts the address that it dialled in the key's TLS identity | Chosen. The handshake signs the identity, and it costs no round trip |

A nameless agent compares the dialled IP address and port with its own end of the connection. A loopback
address is the same on every machine, so it carries the boot id too. The price is that an agent behind NAT or
a forwarded port now needs `--name`; the refusal says so. Links between ranks needed nothing, since their hello
names the rank and only its host accepts it.

## Keys in core files

| Option | Why not |
|---|---|
| `MADV_DONTDUMP` on the key, and wiping copies | Copies are also in OpenSSL's sessions, in JSON text, on stacks and in vector registers. One that is missed fails silently |
| `PR_SET_DUMPABLE` 0 | It hides `/proc/PID/fd` from the agent's own user |
| A handler for fatal signals that turns dumping off | It does not run on a thread that blocks signals, or after a stack overflow |
| A soft core limit of 1 byte | Chosen. The kernel ignores 0 when `core_pattern` is a pipe, and heeds 1 |

Ranks must keep their own limit, and `posix_spawn` cannot set one, so `spawn` starts the child itself, and the child
[lifts its own](bugs/core-during-spawn.md). Where the hard limit is 0, or cores go to a socket, it is
for the collector to heed the limit.

## More orders for root, and a host that stays closed

**Problem.** Root could only drain. It could not see beforehand whose jobs a host had or whether they could leave, could not take the order back, and a new job started on the host that it had just emptied.

| Option | Why not, or why |
|---|---|
| Root reads each user's contact file and key, and uses the ordinary commands | Root would then act on a job's other nodes, which it could not do before. A home with `root_squash` is closed to it anyway |
| The token socket passes on any order | That includes `move` and the view of the whole job |
| **The token socket takes four orders, all about its own node** | Chosen. The status has a fixed size, so a false agent cannot flood root's terminal |

The mark of a closed host could have been the note of a drained boot. But that lies in `/run/lock`, where any user can take the name first, and so keep root from closing the host. The mark is in `/run` itself.
It names the network namespace, as the command reaches only that one's agents. The namespace's inode number would not do, since the kernel gives it to the next namespace; its cookie is never used again in a boot.

A new job could also have started with the host as a drained node. But its ranks are placed before any agent is asked, and the user would get fewer nodes than they listed, in silence. So the launch is refused.
`control/drain-here-is-not-kept` asked for the opposite. It now checks the refusal, and that `undrain --here` leaves no order behind in a standing agent.
