"""Orders that have failed, and whether they had a right to."""

import bisect
import re

from .base import Checks, attempts, named_nodes, option

# Why an attempt may fail, given what the actors do. The program has no obstacle but its plan's.
EXCUSES = re.compile(
    "drained|called off|timed out|silent|room|exited|job is ending|connection|stream|is it stopped|"
    "no node has confirmed|clocks would go back|has stopped|cannot reach|no answer|already|still busy|"
    "the network of .* has failed|the source withdrew"
)
SHARING = "--accept local-sharing"


class Refusals(Checks):
    def hold_success(self, order, alone):
        what = self.describe(order)
        if order["time"] <= self.started:
            return
        if self.plan["obstacle"]:
            return self.hold_obstacle(order, *self.plan["obstacle"])
        # On a busy machine any deadline of a move may pass, so the short form judges no single attempt.
        if order["status"] and not self.record.of("rot") and not self.plan["short"]:
            for move in (order["answer"] or {}).get("moves", []):
                if move["reason"]:
                    holds = self.may_refuse(order, move, alone)
                    self.hold(13, holds, f"{what} failed for rank {move['rank']}: {move['reason']}")
        is_free = not option(order, "--to") and float(option(order, "--timeout") or 60) >= 30
        if alone and order.get("owned") and is_free and self.had_room(order) and not self.plan["memory_limit"]:
            is_needed = (order["answer"] or {}).get("must_stay_on") and not self.left_behind(order)
            self.hold(13, not order["status"] or is_needed, f"{what} failed: {order['errors'][:400]}")

    def hold_obstacle(self, order, promise, name):
        """The ranks have something that a move may refuse, by name."""
        for move in attempts(order):
            if reason := move["reason"]:
                holds = re.search(name, reason) or EXCUSES.search(reason)
                self.hold(promise, holds, f"{self.describe(order)} failed for rank {move['rank']}: {reason}")

    def may_refuse(self, order, move, alone):
        """To keep a group together, for a memory limit, or for what the actors do."""
        if SHARING in move["reason"]:
            self.totals["moves refused that would part a group"] += 1
            return not self.plan["parting"] and self.would_part(order, move, alone)
        if "MPI_Win_allocate_shared" in move["reason"]:
            return "tables" in self.plan["load"]["with"] and self.would_part(order, move, alone)
        reaped = [event for event in self.record.of("power-off") if event.get("only_arrival")]
        if "--accept local-files" in move["reason"]:  # every file of the program's can travel
            return False
        return (
            EXCUSES.search(move["reason"])
            or any(order["time"] < event["time"] < order["end"] for event in reaped)
            or self.plan["memory_limit"]
            and "memory" in move["reason"]
            or any(
                event["what"] in ("hang", "name server", "driver")
                and event["time"] < order["end"]
                and order["time"] < event["end"]
                for event in self.record.of("fault")
            )
        )

    def left_behind(self, order):
        """The ranks that a failed drain has not moved, with their nodes."""
        moved = {move["rank"] for move in attempts(order) if move["outcome"] == "committed"}
        return {
            rank: node
            for rank in set(self.record.ranks) - moved
            for node in self.places(rank, order["end"]) & set(named_nodes(order))
            if order["status"]
        }

    def would_part(self, order, move, alone):
        """The order leaves out a rank of the group, or no node need have room for all of it."""
        homes = self.plan["homes"]
        group = {str(rank) for rank, home in enumerate(homes) if home == homes[move["rank"]]}
        if order["words"][0] == "move" and not group <= set(named_nodes(order)):
            return True
        return len(group) > 1 and (not alone or option(order, "--to") and self.plan["slots"] or not self.had_room(order))

    def places(self, rank, time):
        """Those of its heartbeats just before and just after."""
        beats = self.record.beats[rank]
        at = bisect.bisect(beats, time, key=lambda beat: int(beat[1]) / 1e9)
        return {beat[2] for beat in beats[max(at - 1, 0) : at + 1]}

    def had_room(self, order):
        size = 1 if self.plan["parting"] else self.plan["per_node"]
        return (self.plan["slots"] or 99) // size * size * len(self.open_nodes(order)) >= self.plan["ranks"]

    def open_nodes(self, order):
        return {node for node in self.plan["nodes"] if node not in named_nodes(order) and self.was_open(node, order)}

    def was_open(self, node, order):
        """Nothing has closed it before the order, or the last word on it is newer and says that it is open."""
        record, time = self.record, order["time"]
        closings = [event for event in record.of("power-off", "sigterm", "rot") if event["node"] == node]
        closings += [event for event in record.of("sick") if node in event["nodes"]]
        closings += [c for c in record.commands("drain") if node in named_nodes(c) and "--dry-run" not in c["words"]]
        closed = max((event.get("end", event["time"]) for event in closings if event["time"] < time), default=None)
        undrains = [c for c in record.commands("undrain") if node in named_nodes(c) and c["end"] < time]
        words = [(undrain["time"], undrain["status"] == 0) for undrain in undrains]
        words += [
            (status["time"], found["state"] in ("spare", "active"))
            for status in record.commands("status")
            for found in (status["answer"] or {}).get("nodes", [])
            if found["name"] == node and status["end"] < time
        ]
        said, is_open = max(words, default=(0, False))
        return closed is None or closed < said and is_open
