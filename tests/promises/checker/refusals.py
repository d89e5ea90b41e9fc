"""Orders that have failed, and whether they had a right to."""

import bisect
import re

from recorder.lab import DISK

from .base import Checks, attempts, named_nodes, option

# Why an attempt may fail, given what the actors do. The program has no obstacle but its plan's.
EXCUSES = re.compile(
    "drained|called off|timed out|silent|room|exited|job is ending|connection|stream|is it stopped|"
    "no node has confirmed|clocks would go back|has stopped|cannot reach|no answer|already|still busy|"
    "the network of .* has failed|the source withdrew"
)
SHARING = "--accept local-sharing"
JOINS = re.compile(rf"it would share {DISK}/\S+ with a rank of the destination")
PARTS = re.compile(rf"it and rank (\d+) share {DISK}/\S+, on their node's own disk")
FUSE_LOCK = re.compile(r"it or rank (\d+) has locked /media/\S+, and that FUSE mount keeps its locks within their node")
FOLLOWS = re.compile(r"it (?:moves together|shares files on its node's own disk) with rank (\d+), which stays")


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
            wrong = order["status"] and self.fault_of_refusal(order)
            self.totals["drains refused for want of an empty node"] += bool(self.left_behind(order) and not wrong)
            self.hold(13, not wrong, f"{what} {wrong}: {order['errors'][:400]}")

    def hold_obstacle(self, order, promise, name):
        """The ranks have something that a move may refuse, by name."""
        for move in attempts(order):
            if reason := move["reason"]:
                holds = re.search(name, reason) or EXCUSES.search(reason)
                self.hold(promise, holds, f"{self.describe(order)} failed for rank {move['rank']}: {reason}")

    def may_refuse(self, order, move, alone):
        """To keep ranks and their local files together, for a memory limit, or for what the actors do."""
        if lock := FUSE_LOCK.search(move["reason"]):
            self.totals["moves refused for a lock on FUSE"] += 1
            return self.locks_on_fuse and self.would_part(order, move, int(lock[1]), alone)
        if SHARING in move["reason"]:
            joins = JOINS.search(move["reason"]) and (not alone or self.would_meet(order, move))
            return self.works_locally and (joins or PARTS.search(move["reason"]))
        reaped = [event for event in self.record.of("power-off") if event.get("only_arrival")]
        if "--accept local-files" in move["reason"]:  # the program leaves no difference between disks
            return False
        return (
            EXCUSES.search(move["reason"])
            or any(order["time"] < event["time"] < order["end"] for event in reaped)
            or self.plan["memory_limit"]
            and "memory" in move["reason"]
            or any(
                event["what"] in ("hang", "name server")
                and event["time"] < order["end"]
                and order["time"] < event["end"]
                for event in self.record.of("fault")
            )
        )

    def fault_of_refusal(self, order):
        """What is wrong with the failure of an undisturbed drain that had room, or None."""
        left = self.left_behind(order)
        if not left:
            return None if (order["answer"] or {}).get("must_stay_on") else "failed, although no rank stayed"
        sources = self.occupied(order["time"]) & set(named_nodes(order))
        empty = self.empty_nodes(order)
        if len(set(left.values())) > len(sources) - len(empty):
            return f"failed, although {sorted(empty)} had no ranks"
        for rank in left:
            if not self.is_tied(order, rank):
                return f"left rank {rank} behind, which no local file tied"
        return None

    def left_behind(self, order):
        """The ranks that a failed drain has not moved, with their nodes."""
        moved = {move["rank"] for move in attempts(order) if move["outcome"] == "committed"}
        return {
            rank: node
            for rank in set(self.record.ranks) - moved
            for node in self.places(rank, order["end"]) & set(named_nodes(order))
            if order["status"]
        }

    def is_tied(self, order, rank, seen=()):
        """Whether it could only have met other ranks, or had to stay with a rank that could."""
        if not self.works_locally or rank in seen:
            return False
        for move in (order["answer"] or {}).get("moves", []):
            if move["rank"] != rank:
                continue
            if JOINS.search(move["reason"]) and self.would_meet(order, move):
                return True
            companion = FOLLOWS.search(move["reason"]) or PARTS.search(move["reason"])
            if companion and self.is_tied(order, int(companion[1]), (*seen, rank)):
                return True
        return False

    @property
    def works_locally(self):
        """A working directory on a node's own disk ties ranks even before they write there."""
        return self.plan["own_directories"] or self.plan["tmpdir"] == "local"

    @property
    def locks_on_fuse(self):
        """Hosts with kernels of their own have the job's directories through FUSE."""
        features = self.plan["load"]["with"].split(",")
        return self.plan["own_kernels"] and (
            "locks" in features or "files" in features and not self.plan["own_directories"]
        )

    def would_part(self, order, move, neighbour, alone):
        """The two began on one node, and a rank that began there does not go along. In an undisturbed drain all do."""
        companions = self.companions(order, move)
        if neighbour not in companions - {move["rank"]}:
            return False
        if order["words"][0] == "move" and str(neighbour) not in named_nodes(order):
            return True
        return not alone and any(self.went_otherwise(order, rank, move["to"]) for rank in companions)

    def companions(self, order, move):
        """The ranks that began on the same node as the moving one, and were at its source during the order."""
        return {
            rank
            for rank, stays in enumerate(self.stays)
            if stays and stays[0][0] == self.stays[move["rank"]][0][0]
            if move["from"] in self.places(rank, order["time"]) | self.places(rank, order["end"])
            or any(node == move["from"] and order["time"] < first < order["end"] for node, first, _ in stays)
        }

    @staticmethod
    def went_otherwise(order, rank, destination):
        """The order never tried that rank, or tried another node, or had more to say of it than the lock."""
        own = [move for move in attempts(order) if move["rank"] == rank]
        return not own or any(move["to"] != destination or not FUSE_LOCK.search(move["reason"]) for move in own)

    def would_meet(self, order, move):
        """A rank that was at the destination, or on its way there from another node."""
        return move["to"] in self.occupied(order["time"]) or any(
            other["to"] == move["to"] and other["from"] != move["from"] for other in attempts(order)
        )

    def places(self, rank, time):
        """Those of its heartbeats just before and just after."""
        beats = self.record.beats[rank]
        at = bisect.bisect(beats, time, key=lambda beat: int(beat[1]) / 1e9)
        return {beat[2] for beat in beats[max(at - 1, 0) : at + 1]}

    def occupied(self, time):
        return {node for rank in self.record.ranks for node in self.places(rank, time)}

    def empty_nodes(self, order):
        """Those that were open and had no rank when the order was given."""
        return self.open_nodes(order) - self.occupied(order["time"])

    def had_room(self, order):
        return (self.plan["slots"] or 99) * len(self.open_nodes(order)) >= self.plan["ranks"]

    def open_nodes(self, order):
        return {node for node in self.plan["nodes"] if node not in named_nodes(order) and self.was_open(node, order)}

    def was_open(self, node, order):
        """Nothing has closed it before the order, or the last word on it is newer and says that it is open."""
        record, time = self.record, order["time"]
        closings = [event for event in record.of("power-off", "sigterm", "rot") if event["node"] == node]
        closings += [event for event in record.of("sick") if node in event["nodes"]]
        closings += [c for c in record.commands("drain") if node in named_nodes(c) and "--dry-run" not in c["words"]]
        closed = max((event.get("end", event["time"]) for event in closings if event["time"] < time), default=None)
        undrains = [c for c in record.commands("undrain") if node in c["words"] and c["end"] < time]
        words = [(undrain["time"], undrain["status"] == 0) for undrain in undrains]
        words += [
            (status["time"], found["state"] in ("spare", "active"))
            for status in record.commands("status")
            for found in (status["answer"] or {}).get("nodes", [])
            if found["name"] == node and status["end"] < time
        ]
        said, is_open = max(words, default=(0, False))
        return closed is None or closed < said and is_open
