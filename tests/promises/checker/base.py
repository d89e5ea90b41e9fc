"""What all checks share: a record's moves and times, and the tally of promises."""

import re
from collections import Counter, defaultdict
from datetime import datetime

NEVER = float("inf")
# These promise a speed or a count that depends on one, which the short form cannot ask of a busy machine.
OF_SPEED = {8, 9, 19, 89, 128}
_FIRST_WAVE = re.compile(r": wave 1, ranks (\d+)")
_ENDING = re.compile(r"rank (\d+) to \w+: (committed|aborted|refused)")
_WHOLE = re.compile(r"ranks (\d+)\S*: the group is whole")


def option(command, name):
    words = command["words"]
    return words[words.index(name) + 1] if name in words else None


def named_nodes(command):
    words = command["words"][1:]
    return command.get("nodes") or words[: next(at for at, word in enumerate(words + ["--"]) if word.startswith("--"))]


def attempts(command):
    answer = command["answer"] or {}
    return answer.get("moves", []) + answer.get("turned_down", [])


def ordered_attempts(command: dict) -> list[dict]:
    """Without the ways back after a wave, which follow none of the command's options and enter a closed node."""
    return [move for move in attempts(command) if not is_way_back(move)]


def logged_at(line):
    return datetime.fromisoformat(line.split()[0]).timestamp()


def is_spread(move):
    return "spreading out" in move.get("cause", "")


def is_way_back(move):
    return "could not follow" in move.get("cause", "")


def first_difference(got, wanted, whole):
    """A text, or None if the lists are equal; without `whole`, if one begins with the other."""
    if got[: len(wanted)] == wanted[: len(got)] and (not whole or len(got) == len(wanted)):
        return None
    at = next((at for at, pair in enumerate(zip(got, wanted)) if pair[0] != pair[1]), min(len(got), len(wanted)))
    if (
        isinstance(wanted[0] if wanted else 0, str)
        and at < min(len(got), len(wanted))
        and wanted[at].startswith("listing")
    ):
        seen, due = set(got[at].split()), set(wanted[at].split())
        return f"the listing of step {got[at].split()[1]} has {sorted(seen - due)}, and lacks {sorted(due - seen)}"
    return f"item {at} is {str(got[at : at + 1])[:90]} and not {str(wanted[at : at + 1])[:90]}"


class Checks:
    def __init__(self, record):
        self.record, self.plan = record, record.plan
        self.made, self.broken, self.totals, self.reasons = Counter(), defaultdict(list), Counter(), Counter()
        self.launcher = record.of("launcher")[-1]
        self.status = (
            self.launcher.get("status") if self.launcher.get("end", NEVER) < record.time_of("teardown") else None
        )
        said = [line for line in record.printed[-1]["stderr"] if not line.startswith("@")]
        self.all_words = " / ".join(said)
        self.errors = " / ".join(line[:600] for line in said if "so both are kept" not in line)
        self.last_words = self.all_words[-600:]
        # The ranks have all ended well, and the status is 125 only since their files could not go home.
        self.deferred = self.status == 125 and bool(record.of("deferred")) and all(facts["Z"] for facts in record.facts)
        self.status = 0 if self.deferred else self.status
        self.complete = self.status == 0
        self.crashes = [event for event in record.of("power-off") if event["why"] == "crash"]
        # From here on, commands may meet a job that is ending.
        self.end = min(
            record.time_of("stop"),
            self.launcher.get("end", NEVER) - 3,
            record.time_of("failure"),
            *(e["time"] for e in self.crashes),
        )
        self.orders = record.commands("drain", "move")
        self.history = self._merged_history()
        self.commits = defaultdict(dict)  # by rank and epoch
        for move in [*(move for order in self.orders for move in attempts(order)), *self.history]:
            if move.get("outcome") == "committed":
                self.commits[move["rank"]].setdefault(move["epoch"], []).append(move)
        self.stays = [self._stays(beats) for beats in record.beats]
        self.partings = self._partings()
        for name in dir(self):
            if name.startswith("check_"):
                getattr(self, name)()
        self.conclude()
        self.count()

    def conclude(self) -> None:
        """For checks that need the results of all the others."""

    def hold(self, promise, holds, text="", checks=1):
        if promise in OF_SPEED and self.plan.get("short"):
            return
        self.made[promise] += checks
        if not holds:
            self.broken[promise].append(text)

    def at(self, time):
        return f"at {time - self.record.events[0]['time']:.2f} s"

    def describe(self, command):
        return f"`{' '.join(command['words'])}` {self.at(command['time'])}"

    def _merged_history(self):
        events = list(self.record.event_log)
        for command in self.record.commands("history"):
            events += (command["answer"] or {}).get("moves", []) + (command["answer"] or {}).get("events", [])
        return sorted(
            {event["id"]: event for event in events if "id" in event}.values(), key=lambda event: event["time"]
        )

    def _partings(self):
        """From each first wave that commits until its group is whole again, on the destination or on the source."""
        starts, ends = [], [(m["time"], m["rank"]) for m in self.history if is_way_back(m) and m["outcome"] == "committed"]
        for lines in self.record.logs.values():
            waves = {}
            for line in lines:
                if match := _FIRST_WAVE.search(line):
                    waves[match[1]] = logged_at(line)
                elif match := _WHOLE.search(line):
                    ends.append((logged_at(line), int(match[1])))
                elif (match := _ENDING.search(line)) and (start := waves.pop(match[1], None)) and match[2] == "committed":
                    starts.append((start, int(match[1])))
        homes = self.plan["homes"]
        return [
            (start, min((end for end, other in ends if end > start and homes[other] == homes[rank]), default=NEVER))
            for start, rank in starts
        ]

    @staticmethod
    def _stays(beats):
        """[node, first, last]: the rank was there at `first` or later, and at `last` or later."""
        stays = []
        for _, time, node, *_ in beats:
            if not stays or stays[-1][0] != node:
                stays.append([node, int(time) / 1e9, 0])
            stays[-1][2] = int(time) / 1e9
        return stays

    def disturbances(self, start, end, but=None):
        """Faults, absent nodes and other orders in that time, or just before."""
        found = [
            event for event in self.record.of("fault") if event["time"] < end and event.get("end", NEVER) + 12 > start
        ]
        found += [event for event in self.record.of("second network stays down", "narrows stay") if event["time"] < end]
        found += [
            event for event in self.record.of("power-off", "power-on", "sigterm") if start - 1 < event["time"] < end
        ]
        found += [event for event in self.record.of("sick") if event["time"] < end and event.get("end", NEVER) > start]
        found += [
            event
            for event in self.record.commands("drain", "move", "cancel", "undrain", "roll")
            if event is not but
            and event["time"] < end
            and event["end"] + 20 * (event.get("killed") or "--no-wait" in event["words"]) > start
        ]
        unasked = [event for event in self.history if is_spread(event) or self.is_reunion(event)]
        return found + [event for event in unasked if start < event["time"] < end + 10]

    def is_reunion(self, move: dict) -> bool:
        may_be_parted = self.plan["parting"] and "tables" in self.plan["load"]["with"]
        return bool(may_be_parted) and "shared window" in move.get("cause", "")

    def longest_silence(self, rank, start, end):
        """Between that rank's heartbeats."""
        times = [start, *(time for beat in self.record.beats[rank] if start < (time := int(beat[1]) / 1e9) < end), end]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def reopened(self, node, time):
        """When the driver first did what may open that node, after `time`."""
        events = [command for command in self.record.commands("undrain", "rejoin") if node in command["words"]]
        events += [command for command in self.record.commands("undrain") if node in command.get("nodes", [])]
        events += [event for event in self.record.of("power-on", "resume") if event["node"] == node]
        return min((event["time"] for event in events if event.get("end", event["time"]) > time), default=NEVER)

    @property
    def started(self):
        return max((stays[0][1] for stays in self.stays if stays), default=NEVER) + 1

    def faults_near(self, command):
        return [
            event
            for event in self.record.of("fault")
            if event["time"] < command["end"] and event.get("end", NEVER) + 20 > command["time"]
        ]

    def count(self):
        record, totals = self.record, self.totals
        moves = [move for epochs in self.commits.values() for move, *_ in epochs.values()]
        totals.update(
            {
                "jobs": 1,
                f"jobs under {self.plan['mpi']}": 1,
                "commands": len(record.of("command")),
                "moves": len(moves),
                "drains": sum("--dry-run" not in c["words"] for c in record.commands("drain"))
                + len(record.of("sigterm")),
                "drains that succeeded": sum(c["status"] == 0 and "owned" in c for c in record.commands("drain")),
                "messages": sum(len(facts["R"]) for facts in record.facts),
                "faults": len(record.of("fault", "power-off")) + sum("killed" in c for c in record.of("command")),
                "faults: losses of power": len(record.of("power-off")),
                "nodes that came back": sum(bool(event.get("back")) for event in record.of("return")),
                "moves that spread out": sum(is_spread(move) for move in moves),
                "moves whose twin predicted half the state": sum(
                    m["predicted_bytes"] > self.plan["load"]["mb"] << 19 for m in moves
                ),
            }
        )
        totals.update(f"moves by {move['method']}" for move in moves)
        totals.update(f"faults: {event['what']}" for event in record.of("fault", "outage"))
        for move in self.history:
            if move.get("outcome") in ("aborted", "refused"):
                totals[f"attempts {move['outcome']}"] += 1
                self.reasons[re.sub(r"\d+", "N", f"{move['outcome']} in {move['phase']}: {move['reason']}")] += 1
            if move.get("twin_failure"):
                self.reasons[re.sub(r"\d+", "N", f"twin: {move['twin_failure']}")] += 1
