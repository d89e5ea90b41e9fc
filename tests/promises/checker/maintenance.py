"""Transfers of many ranks, shared windows, rolls and replaced nodes."""

import bisect
from collections import Counter
from itertools import pairwise

from .base import NEVER, Checks, attempts

BRIEF = 0.02  # seconds between two heartbeats, in which no rank can leave a node and come back


class Maintenance(Checks):
    def sure_beats(self, rank: int) -> list[tuple[float, str]]:
        """Without the first on each node, whose time may be from before the move."""
        return [(int(beat[1]) / 1e9, beat[2]) for last, beat in pairwise(self.record.beats[rank]) if last[2] == beat[2]]

    def check_joint_commits(self) -> None:
        homes = self.plan["homes"]
        for rank in [] if self.plan["parting"] else self.record.ranks:
            other = rank + 1 if homes[rank + 1 : rank + 2] == [homes[rank]] else homes.index(homes[rank])
            beats, apart = self.sure_beats(other), []
            for time, node in self.sure_beats(rank):
                if any(start < time < end for start, end in self.partings):
                    continue
                at = bisect.bisect(beats, (time, node))
                around = beats[max(at - 1, 0) : at + 1]
                if len(around) == 2 and around[1][0] - around[0][0] < BRIEF and node not in (n for _, n in around):
                    apart.append(f"rank {rank} ran on {node} {self.at(time)}, and rank {other} on {around[0][1]}")
            self.hold(113, not apart, "".join(apart[:1]), len(self.commits[rank]))

    def check_transfer_entries(self) -> None:
        for order in self.orders if not self.plan["parting"] else []:
            if order["status"] or order["end"] > self.end or self.disturbances(order["time"], order["end"], but=order):
                continue
            moved = {move["rank"] for move in attempts(order) if move["outcome"] == "committed"}
            homes = {self.plan["homes"][rank] for rank in moved}
            due = {rank for rank, home in enumerate(self.plan["homes"]) if home in homes}
            self.hold(114, moved == due, f"{self.describe(order)} has no entry for ranks {due - moved}", len(due))

    def check_shared_windows(self) -> None:
        homes, features = self.plan["homes"], self.plan["load"]["with"]
        for rank, facts in enumerate(self.record.facts):
            for line in facts["H"]:
                holds = line == f"{homes.index(homes[rank])} {homes.count(homes[rank])}"
                self.hold(115, holds, f"the first rank and the size of rank {rank}'s node were {line}")
        if "tables" in features:
            self.totals["shared windows"] += sum(len(self.record.facts[homes.index(home)]["H"]) for home in set(homes))
        if "fleeting" in features:
            reunions = sum(move.get("outcome") == "committed" and self.is_reunion(move) for move in self.history)
            self.totals["moves that reunite a group"] += reunions
            self.hold(117, self.complete, f"exit {self.status}: {self.last_words}", reunions)

    def check_patches(self) -> None:
        for patch in self.record.of("patch"):
            node, start, end = patch["node"], patch["time"], patch.get("end", NEVER)
            there = [
                rank
                for rank, stays in enumerate(self.stays)
                if any(stay[0] == node and stay[1] < end and start < stay[2] for stay in stays)
            ]
            self.hold(118, not there, f"ranks {there} ran on {node}, whose command began {self.at(start)}")

    def check_rolls(self) -> None:
        for roll in self.record.of("roll"):
            what = f"the roll that began {self.at(roll['time'])}"
            patches = [patch for patch in self.record.of("patch") if patch["roll"] == roll["name"]]
            for patch in patches:
                away = {other["node"] for other in patches if other["time"] <= patch["time"] < other.get("end", NEVER)}
                self.hold(120, len(away) <= roll["at_once"], f"{what} had {away} away at once")
            if not self.complete:
                continue
            self.hold(119, roll["status"] == 0, f"{what} never ended well: {roll['errors'][-400:]}")
            if roll["status"] == 0:
                done = Counter(p["node"] for p in patches if p["how"] != "fail" and p.get("end", NEVER) < roll["end"])
                self.hold(119, done == Counter(roll["nodes"]), f"{what} did {dict(done)}", len(roll["nodes"]))
                closed = {node: state for node, state in roll["states"].items() if state.startswith("drain")}
                self.hold(120, not closed or self.faults_near(roll | {"time": roll["end"]}), f"{what} left {closed}")

    def check_failed_rolls(self) -> None:
        """A killed roll's command can fail, and it is the next roll that says so."""
        since = 0.0
        for order in self.record.commands("roll"):
            if order.get("killed") or not self.complete:
                continue
            failed = [p for p in self.record.of("patch") if p["how"] == "fail" and since < p["time"] < order["end"]]
            has_cause = failed or self.faults_near(order | {"time": since})
            self.hold(119, not order["status"] or has_cause, f"a roll failed without a cause: {order['errors'][-400:]}")
            since = order["time"]

    def check_successions(self) -> None:
        events = self.record.of("succession") if self.complete else []
        for event in events:
            what, states = f"{event['old']} was replaced by {event['new']} {self.at(event['time'])}", event["states"]
            self.hold(121, event["status"] == 0, f"{what}: {event['errors'][-300:]}")
            is_listed = event["new"] in states and event["old"] not in states and len(states) == len(self.plan["nodes"])
            self.hold(121, is_listed or self.faults_near(event), f"{what}, and the nodes were {states}")
            self.hold(122, not event["old_ranks"], f"{what}, and had ranks afterwards")
        for history in self.record.commands("history")[-1:] if events else []:
            if history["answer"] and not history["answer"]["forgotten"]:
                count = sum("replaced" in event.values() for event in history["answer"]["events"])
                self.hold(121, count == len(events), f"the history has {count} of {len(events)} replacements")
