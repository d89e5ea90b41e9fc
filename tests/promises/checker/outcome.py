"""The job as a whole."""

import re

from .base import NEVER, Checks, logged_at


class Outcome(Checks):
    def check_outcome(self):
        record, words = self.record, self.errors[-3000:]
        for event in record.of("stuck"):
            self.hold(
                44 if "command" in event["what"] else 6, False, f"stuck: {event['what']} {self.at(event['time'])}"
            )
        self.hold(6, True)
        if self.crashes and self.status is not None:
            return self.hold_crash(words)
        if record.of("failure") and self.status is not None:
            return self.hold_failure(record.of("failure")[0], words)
        if any(event["what"] == "rift" for event in record.of("fault")) and self.status is not None:
            return self.hold(
                41, self.status == 0 or self.status == 125 and "ferry: " in words, f"exit {self.status}: {words}"
            )
        if self.plan["finale"] == "unattended":
            self.hold(92, self.status == 0, f"attach exited with {self.status}: {words}")
        end = self.launcher.get("end", NEVER)
        absences = [event for event in record.of("fault") if event["what"] == "launcher away"]
        causes = [
            (12, len(self.orders)),
            (38, len([e for e in record.of("fault") if e["what"] in ("pause", "cut", "suspend", "hang", "outage")])),
            (49, len([e for e in record.of("fault") if e["what"] == "second network"])),
            (86, len(record.of("launcher")) - 1 + len(absences)),
            (40, len([e for e in record.of("power-off") if e["why"] == "drained"])),
            (4, len([e for e in record.of("power-off") if e["why"] == "destination"])),
        ]
        for promise, count in causes:
            self.made[promise] += count
        if self.status:
            struck = [e for e in record.of("power-off") if end - 90 < e["time"] < end and e["node"] in words]
            promise = 12 if not struck else 4 if struck[-1]["why"] == "destination" else 11
            if not struck and (absences or record.of("shutdown")):
                promise = 86 if absences else 11
            steps = {self.last_step_towards(event) for event in struck if event["why"] == "destination"} - {""}
            if "committed" in steps:  # the fault came too late, and has met a rank
                self.totals["faults that came after a commit"] += 1
            else:
                self.hold(3 if steps else promise, False, f"the job ended with {self.status} {self.at(end)}: {words}")
        for rank in record.ranks:
            self.hold(2, not self.complete or record.facts[rank]["Z"], f"exit 0, but rank {rank} never ended")

    def last_step_towards(self, loss):
        """How far a move to that node was when it was struck: committed, in the commit, or neither."""
        recent = [
            line
            for lines in self.record.logs.values()
            for line in lines
            if "] info: rank " in line and loss["time"] - 1.5 < logged_at(line) < loss["time"]
        ]
        if any(
            re.search(rf" {loss['node']}\[.* from \w+: runs here| to {loss['node']}: committed", line)
            for line in recent
        ):
            return "committed"
        begun = any(f" to {loss['node']}: " in line and "commit begins" in line for line in recent)
        return "in the commit" * (begun or self.has_open_commit(loss))

    def has_open_commit(self, loss):
        """A cut can keep a commit open for seconds."""
        last = {}
        for name, lines in self.record.logs.items():
            for line in lines:
                match = re.search(rf"rank (\d+) to {loss['node']}: .*(commit begins|resume begins)", line)
                if match and logged_at(line) < loss["time"]:
                    last[name, match[1]] = match[2]
        return "commit begins" in last.values()

    def hold_failure(self, event, words):
        wanted = {
            "exit": 42,
            "abort": 43,
            "kill": 137,
            "stop": 143,
            "SIGINT": 130,
            "SIGTERM": 143,
            "scancel": 143,
            **dict.fromkeys(["spawn", "connect", "listen", "join"], 125),
        }[event["how"]]
        promise = 47 if event["how"] == "scancel" else {125: 63, 130: 91, 143: 91}.get(wanted, 90)
        if promise == 63:
            errors = [line for line in self.record.printed[-1]["stderr"] if "dynamic processes" in line]
            self.hold(63, len(errors) == 1, f"{len(errors)} errors name the call: {words}")
        self.hold(promise, self.status == wanted, f"exit {self.status} after {event['how']}: {words}")
        for count in self.record.facts[event["rank"]]["Q"] if self.plan["wrapper"] != "tee" else []:
            printed = sum(line.startswith(f"@{event['rank']} ") for line in self.record.printed[-1]["stdout"])
            self.hold(
                85,
                printed == int(count),
                f"rank {event['rank']} wrote {count} lines before it failed, and {printed} came",
            )

    def hold_crash(self, words):
        nodes, time = {event["node"] for event in self.crashes}, self.crashes[0]["time"]
        if "rank" in self.crashes[0]:  # the kill may have met an incarnation that had left
            is_named = f"rank {self.crashes[0]['rank']}" in words
            return self.hold(90, self.status == 0 or self.status in (125, 137) and is_named, f"exit {self.status}: {words}")
        lost = [rank for rank, stays in enumerate(self.stays) if stays and stays[-1][0] in nodes]
        if self.status != 0:
            self.hold(39, self.launcher["end"] < time + 2 * self.plan["node_timeout"] + 20, "the error came late")
        if self.plan["finale"] == "last_gasp":  # the ranks have ended, and only their files are at stake
            return self.hold(39, self.status in (0, 125), f"exit {self.status}: {words}")
        if self.status == 0:
            return self.hold(
                39,
                not lost or self.crashes[0].get("how") in ("exile", "coma"),
                f"exit 0 although ranks {lost} were lost",
            )
        self.hold(39, self.status == 125, f"exit {self.status} after the loss of {nodes}: {words}")
        self.hold(4, True)
        if len(nodes) == 1 and self.status == 125:
            named = {
                rank
                for first, last in re.findall(r"(?<![\w.])(\d+)(?:-(\d+))?\b(?! s)", words)
                for rank in range(int(first), int(last or first) + 1)
            }
            self.hold(
                39, min(nodes) in words and named >= set(lost), f"{nodes} and ranks {lost} were lost, but: {words}"
            )

    def check_crashes(self):
        teardown = self.record.time_of("teardown")
        for event in self.record.of("service-exit"):
            meant = [
                e
                for e in self.record.of("power-off", "sigterm")
                if e["node"] == event["node"]
                and e["time"] < event["time"]
                and (
                    e["kind"] == "power-off"
                    and event["status"] == -9
                    or e["kind"] == "sigterm"
                    and event["status"] in (0, 143)
                )
            ]
            self.hold(
                44,
                meant or event["time"] > teardown,
                f"the agent of {event['node']} ended with {event['status']} {self.at(event['time'])}",
            )
        for command in self.record.of("command"):
            away = any(
                e["node"] == command["on"] and command["time"] - 1 < e["time"] < command["end"] + 1
                for e in self.record.of("power-off")
            )
            self.hold(
                44,
                command.get("killed") or away or command["status"] in (0, 1, 2),
                f"{self.describe(command)} ended with {command['status']}",
            )
        for name, lines in self.record.logs.items():
            errors = [
                line
                for line in lines
                if "] critical: " in line
                or "] error: " in line
                and self.complete
                and logged_at(line) < self.launcher["end"]
            ]
            self.hold(44, not errors, f"{name}: {errors[:1]}")

    def check_leftovers(self):
        for event in self.record.of("leftovers"):
            for node, found in event["found"].items():
                self.hold(45, not found, f"{node} still has {found[:4]}")

    def check_next_job(self):
        for event in self.record.of("next job"):
            self.hold(45, event["status"] == 0, f"the agents took no further job: {event['errors'][:300]}")
