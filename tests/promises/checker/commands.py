"""What the commands have said."""

import re
from collections import Counter

from .base import Checks, attempts, named_nodes, option, ordered_attempts

MOVE_FIELDS = {
    "rank",
    "from",
    "to",
    "epoch",
    "outcome",
    "reason",
    "freeze_seconds",
    "bytes",
    "channels",
    "control_messages",
    "method",
    "dirty_tracking",
    "predicted_bytes",
    "twin_failure",
}
METHODS = ["stop-and-copy", "pre-copy", "replay", "waves"]


class Commands(Checks):
    def check_orders(self):
        for order in self.orders:
            if (
                order.get("killed")
                or order["end"] > self.end
                or "--here" in order["words"]
                or order["status"] not in (0, 1, 2)
            ):
                continue
            alone = not self.disturbances(order["time"], order["end"], but=order)
            self.hold_answer(order)
            self.hold_success(order, alone)
            self.hold_options(order, alone)

    def hold_answer(self, order):
        answer, what = order["answer"], self.describe(order)
        agrees = answer["ok"] == (order["status"] == 0) if answer else order["status"] == 1
        self.hold(24, order["status"] != 2 and agrees, f"{what} exited with {order['status']}: {order['errors'][:200]}")
        for move in attempts(order):
            self.hold(24, MOVE_FIELDS <= move.keys(), f"{what} lacks {MOVE_FIELDS - move.keys()}")
            if move["outcome"] in ("aborted", "refused"):
                self.hold(15, move["reason"] and move["phase"], f"{what} gives no reason")
            if move["outcome"] == "refused":
                self.hold(24, move["freeze_seconds"] == 0, f"{what} froze rank {move['rank']}, which it refused")
        if order["status"] == 1:
            self.hold(15, order["errors"].startswith("ferry"), f"{what} failed in silence")

    def hold_options(self, order, alone):
        what, seconds, to = self.describe(order), order["end"] - order["time"], option(order, "--to")
        committed = [move for move in ordered_attempts(order) if move["outcome"] == "committed"]
        if "--dry-run" in order["words"]:
            return self.hold(16, not committed, f"{what} moved a rank")
        if to and (alone or order["words"][0] == "move"):
            self.hold(17, all(move["to"] in to.split(",") for move in committed), f"{what} moved a rank elsewhere")
        if not alone:
            return
        if order["words"][0] == "move" and order["status"] == 0:
            arrived = all(self.was_on(int(rank), to, order["end"]) for rank in named_nodes(order))
            self.hold(23, arrived, f"{what} exited with 0, but a rank was elsewhere")
        if option(order, "--bandwidth") and committed:
            most = max(sum(move["bytes"] for move in committed if move["from"] == node) for node in self.plan["nodes"])
            allowed = float(option(order, "--bandwidth")[:-4]) * 1e6 * (seconds + 0.15)
            self.hold(18, most <= allowed * 1.1, f"{what} sent {most} bytes in {seconds:.2f} s")
        if option(order, "--timeout"):
            self.hold(19, seconds < float(option(order, "--timeout")) + 15, f"{what} took {seconds:.0f} s")
        for move in committed if option(order, "--method") else []:
            is_simpler = METHODS.index(move["method"]) <= METHODS.index(option(order, "--method"))
            self.hold(35, is_simpler, f"{what} used {move['method']}")

    def was_on(self, rank, node, time):
        """Then, for all that its heartbeats can tell."""
        stays = self.stays[rank]
        later = next((at for at, stay in enumerate(stays) if stay[2] >= time), len(stays) - 1)
        return (
            not stays
            or node in (stay[0] for stay in stays[max(later - 1, 0) : later + 2])
            or stays[later][2] < time + 1
        )

    def check_moves(self):
        for rank, epochs in self.commits.items():
            for move, *_ in epochs.values():
                self.hold(
                    8, move["channels"] < self.plan["ranks"] + 1, f"rank {rank} flushed {move['channels']} channels"
                )
        twins = [move for moves in self.commits.values() for move, *_ in moves.values() if move["method"] == "replay"]
        twins = [move for move in twins if not move["twin_failure"]]
        if self.plan["scenario"] == "twins" and len(twins) > 2:
            self.hold(
                34,
                any(move["predicted_bytes"] > self.plan["load"]["mb"] << 19 for move in twins),
                f"none of {len(twins)} twins predicted half of the state",
                len(twins),
            )

    def check_attempts(self):
        for order in self.orders:
            moves, alone = (
                (order["answer"] or {}).get("moves", []),
                not self.disturbances(order["time"], order["end"], but=order),
            )
            for at, move in enumerate(moves):
                if alone and any(
                    earlier["rank"] == move["rank"]
                    and earlier["outcome"] == "aborted"
                    and earlier["method"] == "replay"
                    for earlier in moves[:at]
                ):
                    self.hold(
                        37, move["method"] != "replay", f"{self.describe(order)} gave rank {move['rank']} a second twin"
                    )
            freeze = max((move["freeze_seconds"] for move in moves if move["outcome"] == "committed"), default=0)
            if alone and freeze > 3 and order["end"] < self.end:
                for rank in set(self.record.ranks) - {move["rank"] for move in moves}:
                    self.hold(
                        9,
                        self.longest_silence(rank, order["time"], order["end"]) < freeze - 0.5,
                        f"{self.describe(order)} stopped rank {rank}, which did not move",
                    )

    def check_statuses(self):
        answered = [
            (order["end"], move) for order in self.orders for move in attempts(order) if move["outcome"] == "committed"
        ]
        for status in self.record.commands("status"):
            if status.get("early") or status.get("killed") or status["end"] > self.end:
                continue
            what, peace = self.describe(status), not self.faults_near(status)
            if not status["answer"]:
                self.hold(94, not peace, f"{what}: {status['errors'][:200]}")
                continue
            for node in status["answer"]["nodes"]:
                if self.plan["slots"] and not self.may_oversubscribe(status["end"]):
                    self.hold(
                        25, len(node["ranks"]) <= self.plan["slots"], f"{what}: {node['name']} has {node['ranks']}"
                    )
            for rank in status["answer"]["ranks"]:
                known = self.commits[rank["rank"]].get(rank["epoch"])
                self.hold(
                    3, not known or rank["node"] in (known[0]["to"], "", None), f"{what}: {rank} contradicts a commit"
                )
                if peace:
                    newest = max(
                        (
                            move["epoch"]
                            for end, move in answered
                            if move["rank"] == rank["rank"] and end < status["time"]
                        ),
                        default=0,
                    )
                    self.hold(
                        94,
                        rank["epoch"] >= newest,
                        f"{what} shows rank {rank['rank']} in epoch {rank['epoch']} and not {newest}",
                    )
                    self.hold(
                        69,
                        rank["movable"] or status["time"] < self.started or self.is_planned(rank["obstacle"]),
                        f"{what}: rank {rank['rank']}: {rank['obstacle']}",
                    )

    def may_oversubscribe(self, time):
        """A deadline or --oversubscribe allows that, if no node has room."""
        events = self.record.of("sigterm", "sick", "notice", "rot")
        events += [order for order in self.orders if {"--oversubscribe", "--here"} & set(order["words"])]
        is_roomy = self.plan["slots"] >= self.plan["ranks"] or self.record.of("storm") and self.plan["spares"] > 1
        return not is_roomy and any(event["time"] < time for event in events)

    def is_planned(self, obstacle):
        return self.plan["obstacle"] and re.search(self.plan["obstacle"][1], obstacle)

    def check_history(self):
        for command in self.record.commands("history"):
            if not command["answer"] or command["answer"]["forgotten"] or self.crashes:
                continue
            listed = Counter(
                (move["rank"], move["epoch"]) for move in command["answer"]["moves"] if move["outcome"] == "committed"
            )
            died = {event["node"] for event in self.record.of("power-off") if event["why"] != "drained"}
            for order in self.orders:
                for move in attempts(order):
                    if (
                        move["outcome"] == "committed"
                        and order["end"] < command["time"] - 3
                        and move["from"] not in died
                    ):
                        times = listed[move["rank"], move["epoch"]]
                        self.hold(
                            95,
                            times == 1,
                            f"the history has epoch {move['epoch']} of rank {move['rank']} {times} times",
                        )
