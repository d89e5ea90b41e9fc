"""What the ranks have seen."""

import re
from collections import Counter, defaultdict

from recorder.actors.common import hash_of
from recorder.driver import input_bytes

from .base import NEVER, Checks, first_difference, logged_at
from .messages import messages_by_pair

PROMISE_OF_VALUE = {
    "group": 2,
    "own-work": 2,
    "staged": 2,
    "mesh": 2,
    "window": 61,
    "window-letter": 61,
    "window-sum": 62,
    "held": 83,
    **dict.fromkeys(["table", "table-offset", "table-ticks-lost"], 116),
    "library": 123,
    "teams": 124,
    "childless": 130,
    "huge-pages": 132,
    "mpi-io": 64,
    "giant": 64,
    "session": 64,
    "mappings": 67,
    "estate": 102,
    "estate-foreign": 103,
    "advice": 67,
    "ghosts": 75,
    "state": 68,
    "common": 81,
    "neighbour": 80,
    "mate": 80,
    "entry": 2,
    "device": 145,
    "flag": 75,
    "listing": 75,
    **dict.fromkeys(["system", "popen", "pclose", "worker", "worker-status", "sink", "sink-status"], 65),
}
PROMISE_OF_CONSTANT = {"name": 79, "traits": 78, "team": 125}


def promise_of_constant(kind: str) -> int:
    return PROMISE_OF_CONSTANT.get(kind.partition(":")[0], 60)


class Ranks(Checks):
    def check_messages(self):
        sent, received = messages_by_pair(self.record.facts)
        for rank, facts in enumerate(self.record.facts):
            self.hold(5, not facts["X"], f"rank {rank}: {facts['X'][:1]}", len(facts["S"]))
        for pair in sent.keys() | received.keys():
            difference = first_difference(received[pair], sent[pair], self.complete)
            self.hold(1, not difference, f"from {pair[1]} to {pair[2]}: {difference}", len(received[pair]))

    def check_values(self):
        sums = defaultdict(set)
        for rank, facts in enumerate(self.record.facts):
            got, wanted = defaultdict(list), defaultdict(list)
            for lines, lists in (facts["V"], got), (self.record.reference_values[rank], wanted):
                for line in lines:
                    lists[line.split()[0]].append(line)
            for name in got.keys() | wanted.keys():
                difference = first_difference(got[name], wanted[name], self.complete)
                if self.complete or not name.endswith(("status", "sink")):
                    self.hold(self.promise_of(name), not difference, f"rank {rank}: {difference}", len(got[name]))
            for line in facts["F"]:
                kind, bits = line.split()
                sums[rank, kind].add(bits)
                self.made[promise_of_constant(kind)] += 1
        for (rank, kind), seen in sums.items():
            self.hold(promise_of_constant(kind), len(seen) == 1, f"rank {rank} saw {sorted(seen)[:3]}", 0)

    def promise_of(self, name):
        promise = PROMISE_OF_VALUE.get("state" if name.startswith("state-") else name, 74)
        return 81 if self.plan["caching"] and promise in (74, 75) else promise

    def check_tickets(self):
        tickets, ends = defaultdict(list), {}
        for facts in self.record.facts:
            for line in facts["T"]:
                tickets[line.split()[0]].append(int(line.split()[1]))
            ends.update((line.split()[0], int(line.split()[1])) for line in facts["E"])
        for counter, drawn in tickets.items():
            doubles = [ticket for ticket, count in Counter(drawn).items() if count > 1]
            gapless = max(drawn) + 1 == len(drawn) == ends.get(counter, len(drawn))
            self.hold(
                84 if counter.startswith("lock") else 116 if counter.startswith("table") else 62,
                not doubles and (gapless or not self.complete),
                f"{counter}: {len(drawn)} tickets up to {max(drawn)}, twice: {doubles[:3]}",
                len(drawn),
            )

    def check_heartbeats(self):
        for rank, beats in enumerate(self.record.beats):
            difference = first_difference([int(beat[0]) for beat in beats], list(range(len(beats))), True)
            self.hold(3, not difference, f"rank {rank}'s heartbeats: {difference}", len(beats))
            clock = [int(beat[3]) for beat in beats]
            drift = [int(beat[3]) - int(beat[1]) for beat in beats]
            self.hold(
                66,
                len({tuple(beat[4:6]) for beat in beats}) <= 1
                and clock == sorted(clock)
                and (not beats or max(drift) - min(drift) < 200e9),
                f"rank {rank}'s pid, host or clock changed",
                len(beats),
            )
            twins = sum(moves[0]["method"] == "replay" for moves in self.commits[rank].values())
            self.hold(32, not (twins and difference), f"rank {rank} had twins, and its heartbeats: {difference}", twins)

    def check_paths(self):
        for rank, stays in enumerate(self.stays):
            chain = [self.plan["homes"][rank]]
            for epoch in range(1, max(self.commits[rank], default=0) + 1):
                ways = {(move["from"], move["to"]) for move in self.commits[rank].get(epoch, [])}
                self.hold(
                    3,
                    len(ways) <= 1 and all(chain[-1] in (None, way[0]) for way in ways),
                    f"rank {rank} was on {chain[-1]}, and epoch {epoch} began with {ways}",
                )
                chain.append(min(ways)[1] if ways else None)
            if self.record.commands("history") and not self.crashes and self.complete and None not in chain:
                asked = self.record.commands("history")[-1]["time"] - 2
                seen, rest = [stay[0] for stay in stays if stay[1] < asked], iter(chain)
                lossy = any(e["why"] != "drained" for e in self.record.of("power-off"))
                self.hold(
                    23,
                    all(node in rest for node in seen) or lossy,
                    f"rank {rank} ran on {seen}, but was reported on {chain}",
                )

    def check_output(self):
        launchers = self.record.of("launcher")
        speakers = ("ferry", "salloc: ", "srun: ", "slurmstepd") if self.plan["slurm"] else "ferry"
        for stream in "stdout", "stderr":
            lines = [defaultdict(list) for _ in launchers]
            for number, printed in enumerate(self.record.printed):
                for line in printed[stream]:
                    if match := re.match(r"@(\d+) ", line):
                        lines[number][int(match[1])].append(line)
                    else:
                        self.hold(
                            85,
                            stream == "stderr" and (line.startswith(speakers) or not self.complete),
                            f"{stream} has {line[:100]!r}",
                        )
            for rank in self.record.ranks:
                wanted, reached = self.record.reference_printed[rank][stream], 0
                places = {line: at for at, line in enumerate(wanted)}
                for number, got in enumerate(found[rank] for found in lines):
                    start = places.get(got[0], reached) if got else reached
                    difference = first_difference(got, wanted[start : start + len(got)], True)
                    wrong = next((line for line in got if line not in places and " end " not in line), None)
                    self.hold(2, not wrong, f"rank {rank}'s {stream}: {difference}", len(got))
                    self.hold(
                        85,
                        wrong or not difference or not self.complete and " end " in got[-1],
                        f"rank {rank}'s {stream}, launcher {number}: {difference}",
                        len(got),
                    )
                    self.hold(
                        86,
                        start <= reached,
                        f"rank {rank}'s {stream}: launcher {number} skips lines {reached} to {start}",
                        number > 0,
                    )
                    reached = max(reached, start + len(got))
                self.hold(
                    85,
                    not self.complete or reached == len(wanted),
                    f"exit 0, but rank {rank}'s {stream} has {reached} of {len(wanted)} lines",
                )
        for launcher in launchers[:-1]:
            self.hold(
                86,
                launcher.get("killed") or launcher.get("status") in (125, 0),
                f"a replaced launcher ended with {launcher.get('status')}",
            )

    def check_input(self):
        data = input_bytes(self.plan["seed"]) if self.plan["input"] else b""
        for line in self.record.facts[0]["I"]:
            offset, length, digest = line.split()
            piece = data[int(offset) : int(offset) + int(length)]
            self.hold(
                87,
                (piece or int(offset) == len(data)) and hash_of(piece) == int(digest, 16),
                f"{length} bytes of input at {offset} are wrong",
            )
        for event in self.record.of("typed") if self.complete else []:
            pieces = [tuple(map(int, line.split()[:2])) for line in self.record.facts[0]["I"]]
            read = sum(length for _, length in pieces)
            self.hold(87, read == event["bytes"], f"{event['bytes']} bytes were typed, and rank 0 got {read}")

    def check_file_numbers(self):
        """Each line lists files that exist at one time, some both by name and by descriptor."""
        for rank, facts in enumerate(self.record.facts):
            first = {}
            for line in facts["N"]:
                pairs = {tuple(word.split("=")) for word in line.split()}
                changed = [name for name, numbers in pairs if first.setdefault(name, numbers) != numbers]
                self.hold(79, not changed, f"rank {rank}'s {changed} got other numbers: {line}")
                self.hold(79, len({numbers for _, numbers in pairs}) == len(pairs), f"rank {rank} has two as one: {line}")

    def check_shells(self):
        """The range of a rank's pids is no fence, so only the shells of about the same time must differ."""
        parents = {}
        for rank, facts in enumerate(self.record.facts):
            for step, pid in map(str.split, facts["K"]):
                other = parents.setdefault((int(step) // 256, pid), rank)
                self.hold(73, other == rank, f"ranks {other} and {rank} each had a shell with pid {pid}")

    def check_signals(self):
        sent = self.record.of("signal")
        due = sum(bool(event.get("seen")) or event["time"] < self.end - 90 for event in sent)
        for rank, facts in enumerate(self.record.facts):
            if self.complete and facts["G"]:
                self.hold(
                    88,
                    due <= int(facts["G"][-1]) <= len(sent),
                    f"rank {rank} got {facts['G'][-1]} of {len(sent)} signals",
                    len(sent),
                )

    def check_numbered_signals(self):
        meant = {str(number): e["rank"] for e in self.record.of("numbered signals") for number, _ in e["sent"]}
        for rank, facts in enumerate(self.record.facts):
            strays = [number for number in facts["J"] if meant.get(number) != rank]
            self.hold(70, not strays, f"rank {rank} got the signals {strays[:8]}, which were not for it", 0)
        for event in self.record.of("numbered signals") if self.complete else []:
            arrived = Counter(map(int, self.record.facts[event["rank"]]["J"]))
            until = min(self.left_at(event), self.end)
            for number, time in event["sent"]:
                self.hold(
                    70,
                    arrived[number] == 1 or not arrived[number] and time > until,
                    f"signal {number}, sent to rank {event['rank']} on {event['node']} {self.at(time)}, "
                    f"came {arrived[number]} times",
                )

    def left_at(self, event):
        """When the commit began that took the rank from that pid. A later signal is not due."""
        began = NEVER
        for line in self.record.logs.get(f"{event['node']}.log", []):
            if f" rank {event['rank']} to " in line and "commit begins" in line:
                began = logged_at(line)
            if f" rank {event['rank']} to " in line and ": committed" in line and logged_at(line) > event["asked"] - 1:
                return began
        return NEVER

    def check_usage(self):
        for rank, facts in enumerate(self.record.facts):
            columns = zip(*(map(int, line.split()) for line in facts["U"]))
            falls = [
                name
                for name, column in zip(("CPU clock", "user time", "count of faults"), columns)
                if list(column) != sorted(column)
            ]
            self.hold(71, not falls, f"rank {rank}'s {falls} went back", len(facts["U"]))
        pids = [pid for facts in self.record.facts for pid in facts["C"]]
        self.hold(73, len(set(pids)) == len(pids), f"the ranks' children had the pids {pids}", len(pids))

    def check_suspensions(self):
        faults = self.record.of("fault")
        for event in faults:
            alone = not any(
                other["what"] != "suspend" and other["time"] < event["end"] and other["end"] + 20 > event["time"]
                for other in faults
            )
            if event["what"] == "suspend" and event["end"] - event["time"] > 3 and event["end"] < self.end and alone:
                awake = [
                    rank
                    for rank, beats in enumerate(self.record.beats)
                    if sum(event["time"] + 2.5 < int(beat[1]) / 1e9 < event["end"] - 0.1 for beat in beats) > 30
                ]
                self.hold(89, not awake, f"ranks {awake} ran while the job was suspended {self.at(event['time'])}")

    def check_disks(self):
        for event in self.record.of("all disks"):
            for rank, facts in enumerate(self.record.facts):
                last = dict(event["last_places"]).get(rank)
                found = {digest for node, digests in event["hashes"].items() if last in (None, node) for digest in digests}
                for name, oldest in [("grid", 0), ("restart.new", int(facts["D"][-1]))] if facts["D"] else []:
                    good = {
                        digest
                        for file, step, digest in map(str.split, facts["B"])
                        if file == name and int(step) >= oldest
                    }
                    self.hold(77, good & found, f"{last or 'every disk'} lacks rank {rank}'s synced {name} of step {oldest}")
