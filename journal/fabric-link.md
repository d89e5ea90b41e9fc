# Links through libfabric

## The problem

Slingshot, EFA and Omni-Path have no reliable queue pairs of verbs, so every link between nodes took TCP there. Their vendors' interface is libfabric.
We had none of these cards. All that follows ran on `tcp;ofi_rxm`, `udp;ofi_rxd` and our own provider `strict`; what concerns the cards comes from their manuals and sources.

## Where the two meet

The RDMA link already had a `Transport` above a small interface for a card, `rdma::Device`. libfabric is a second device below it. The handshake, the credits, the bounds, the
fallback and the loopback check are therefore written once. A write becomes numbered packets of 8 KiB, which is what EFA's card takes, and the receiver restores their order.
So the link asks for reliable messages and nothing else. The price is two more copies of each byte. A prototype of this design took 1,303 µs for 1 MiB on `tcp;ofi_rxm`, against
282 µs for Open MPI (rough). Long messages still need a path of their own.

## A libfabric of the link's own

The MPI library's libfabric has read `FI_PROVIDER=ferry`, and may be a build that came with the MPI. The link needs a second one.

| Option | Outcome |
|---|---|
| `dlopen` by name | It returns the MPI's. If the link loads first, Intel MPI takes the link's and fails to start; the prototype met that |
| `dlmopen` | Not tried. It brings a second C library, whose threads' state and heap a move would have to know |
| A renamed copy with `RTLD_DEEPBIND`, as in the prototype | It worked, but binds `malloc` past a program's own allocator, while `strdup` does not. We dropped it on reading, without seeing a crash |
| A copy in a memfd, whose `DT_SONAME` entry becomes `DT_SYMBOLIC` | Chosen. One changed word hides the copy from others and binds it to itself |

The copy's imports of `getenv`, `socket` and a few more are redirected, since a socket without the transient mark refuses every move. Its destructors run only when the link unloads it.
The libraries that it needs become anonymous memory, so a destination may lack them. They stay loaded, because Debian's libinfinipath sets signal handlers when it is loaded
and again when it is unloaded. We take those handlers back once.

## Silence

The verbs link doubted only a first write that never arrived, since a card reports later losses. A provider may retry for ever, and the channel waits ten minutes before it gives
up a silent link. Each end now sends its count of writes on the link's socket every 2 s, if that has changed. An end that misses writes, and gets none for four ticks, falls back.
That serves verbs too.

## Sleeping

Progress is manual, so a sleeping rank is woken every millisecond. At first each of those events counted as news, and the rank began to spin again. On a shared core, a wait of 4 s then
cost 3.96 s of CPU, against 0.56 s on TCP (rough). The transport now renews a timed event itself. `fi_trywait` would spare the wake-ups on providers that have a descriptor; it is not built.

## What `auto` takes

`psm3` aborted the prototype when a peer could not be reached, and a peer that moves is such a one. A provider runs inside the rank, so no fallback helps against that.
We could not call a provider safe that has never run this link. So `auto` takes `cxi`, `efa` or `opx` only if `FERRY_FABRIC_PROVIDER` names it, and `--link fabric` finds the card itself.

## A planted bug

We let the receiver trust the order of arrival, by hand. The drain test on `strict` then failed before its first step, with a malformed frame. No other bug was planted.
