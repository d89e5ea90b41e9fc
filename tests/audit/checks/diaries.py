"""What the ranks wrote down: their letters, tickets, pulses, files and input."""

from collections import defaultdict

from record import whole_lines

from . import resources


def _sort_entries(text):
    entries = defaultdict(list)
    for line in whole_lines(text):
        kind, _, rest = line.partition(" ")
        entries[kind].append(rest)
    return entries


def _by_channel(diaries, verb):
    """(lane, sender, receiver) -> each letter's number, length and hash."""
    channels = defaultdict(list)
    for rank, diary in enumerate(diaries):
        for entry in diary[verb]:
            lane, peer, letter = entry.split(" ", 2)
            ends = (rank, int(peer)) if verb == "sent" else (int(peer), rank)
            channels[lane, *ends].append(letter)
    return channels


def _letters(record, diaries, tally):
    sent, got = _by_channel(diaries, "sent"), _by_channel(diaries, "got")
    for channel in sent.keys() | got.keys():
        tally["messages"] += len(got[channel])
        due = sent[channel] if record.finished else sent[channel][:len(got[channel])]
        if got[channel] != due:
            first = next((pair for pair in zip(due, got[channel]) if pair[0] != pair[1]), None)
            yield "once-in-order", f"{channel}: {len(due)} due, {len(got[channel])} came; {first}"


def _tickets(record, diaries, tally):
    tickets = sorted(int(entry) for diary in diaries for entry in diary["ticket"])
    tally["one-sided tickets"] += len(tickets)
    if tickets != (list(range(len(tickets))) if record.finished else sorted(set(tickets))):
        yield "once-in-order", "a one-sided increment was lost or repeated"


def _pulses(rank, diary, tally):
    pulses = [entry.split() for entry in diary["pulse"]]
    tally["pulses"] += len(pulses)
    if [int(pulse[0]) for pulse in pulses] != list(range(len(pulses))):
        yield "one-incarnation", f"rank {rank}'s pulses repeat or skip"
    for before, after in zip(pulses, pulses[1:]):
        tally["changes of incarnation seen by ranks"] += before[3] != after[3]
        if int(after[1]) < int(before[1]) or after[2] != before[2]:
            yield "identity", f"rank {rank}: {before}, then {after}"


def _books(rank, diary, tally):
    for entry in diary["ledger"]:
        tally["closed files found whole"] += 1
        step, entries = map(int, entry.split())
        if entries != step + 1:
            yield "files", f"rank {rank}'s ledger has {entries} entries in step {step}"
    if diary["ghost"]:
        yield "files", f"rank {rank} found pages that it had removed: {diary['ghost'][:8]}"


def _advice(rank, diary, tally):
    tally["readings of memory advice"] += len(diary["advice"])
    for step, (given, found) in enumerate(map(str.split, diary["advice"])):
        if given != found:
            yield "advice", f"rank {rank} had given {given} by step {step}, and found {found}"
            return


def _one_rank(record, rank, diary, tally):
    yield from _advice(rank, diary, tally)
    yield from _books(rank, diary, tally)
    yield from _pulses(rank, diary, tally)
    longest = max(record.diaries[rank], key=len, default="")
    tally["old copies of diaries"] += len(record.diaries[rank][1:])
    if not all(longest.startswith(copy) for copy in record.diaries[rank]):
        yield "one-incarnation", f"rank {rank} wrote different diaries on two nodes"
    if record.finished and len(diary["end"]) != 1:
        yield "one-incarnation", f"rank {rank} ended {len(diary['end'])} times"
    if diary["refused"]:
        yield "never-refused", f"an MPI call of rank {rank} failed with {diary['refused']}"


def _input(record, diary, tally):
    got = [int(entry) for entry in diary["input"]]
    tally["input bytes"] += len(got)
    if got != (record.input_sent if record.finished else record.input_sent[:len(got)]):
        yield "input", f"{len(record.input_sent)} bytes were sent; the {len(got)} that came differ"
    if diary["hangup"] and record.finished:
        yield "input", "rank 0 was told that its input had ended"


def check(record, tally):
    diaries = [_sort_entries(max(copies, key=len, default="")) for copies in record.diaries]
    yield from _letters(record, diaries, tally)
    yield from _tickets(record, diaries, tally)
    yield from _input(record, diaries[0], tally)
    yield from resources.check(record, diaries, tally)
    for rank, diary in enumerate(diaries):
        yield from _one_rank(record, rank, diary, tally)
