"""What the commands have said."""

import re
from collections import Counter

from .base import NEVER, Checks, attempts, is_spread, named_nodes, option

MOVE_FIELDS = {"rank", "from", "to", "epoch", "outcome", "reason", "freeze_seconds", "bytes", "channels",
               "control_messages", "method", "dirty_tracking", "predicted_bytes", "twin_failure"}
# Why an attempt may fail, given what the actors do. The program has no obstacle of its own.
EXCUSES = re.compile("drained|called off|timed out|silent|room|exited|job is ending|connection|stream|is it stopped|share the file|"
                     "no node has confirmed|clocks would go back|has stopped|cannot reach|no answer|already|still busy")


class Commands(Checks):
    def check_drained_nodes(self):
        done = [(command, node, command["time"], command["end"]) for command in self.record.commands("drain")
                if command["status"] == 0 and command.get("owned") for node in named_nodes(command)]
        done += [(None, node, e["time"], e["end"]) for e in self.record.of("sick") if e.get("drained") for node in e["nodes"]]
        done += [(None, e["node"], e["time"], e["end"]) for e in self.record.of("sigterm") if e.get("left")]
        for command, node, start, end in done:
            until = self.reopened(node, end)
            there = [rank for rank, stays in enumerate(self.stays) if any(s[0] == node and s[2] > end and s[1] < until
                     and any(b[2] == node and end < int(b[1]) / 1e9 < until - 0.5 for b in self.record.beats[rank]) for s in stays)]
            for promise in {11, 26 if not command else 27 if "--here" in command["words"] else 22 if len(named_nodes(command)) > 1 else 11}:
                self.hold(promise, not there, f"{node} was called drained {self.at(end)}, but ranks {there} ran there later")
            for status in self.record.commands("status"):
                if status["answer"] and end < status["time"] and status["end"] < min(until, self.end) and not self.faults_near(status):
                    state = next(found["state"] for found in status["answer"]["nodes"] if found["name"] == node)
                    self.hold(30, state == "drained", f"{node} was drained {self.at(end)}, and is {state} {self.at(status['time'])}")
        for event in self.record.of("sigterm"):
            self.hold(26, event.get("left") or event.get("end", NEVER) > self.launcher.get("end", NEVER) - 1,
                      f"the agent of {event['node']} stayed after SIGTERM {self.at(event['time'])}")

    def check_orders(self):
        for order in self.orders:
            answer, what = order["answer"], self.describe(order)
            if order.get("killed") or order["end"] > self.end or "--here" in order["words"] or order["status"] not in (0, 1, 2):
                continue
            self.hold(24, order["status"] != 2 and (answer["ok"] == (order["status"] == 0) if answer else order["status"] == 1),
                      f"{what} exited with {order['status']}: {order['errors'][:200]}")
            moves = attempts(order)
            committed = [move for move in moves if move["outcome"] == "committed"]
            alone = not self.disturbances(order["time"], order["end"], but=order)
            for move in moves:
                self.hold(24, MOVE_FIELDS <= move.keys(), f"{what} lacks {MOVE_FIELDS - move.keys()}")
                if move["outcome"] in ("aborted", "refused"):
                    self.hold(15, move["reason"] and move["phase"], f"{what} gives no reason")
            for move in (answer or {}).get("moves", []):
                if move["reason"] and order["status"] and order["time"] > self.started and not self.record.of("rot") and not self.may_refuse(order, move) \
                        and "reaper" not in self.plan["actors"]:
                    self.hold(13, EXCUSES.search(move["reason"]), f"{what} failed for rank {move['rank']}: {move['reason']}")
            if order["status"] == 1:
                self.hold(15, order["errors"].startswith("ferry"), f"{what} failed in silence")
            if "--dry-run" in order["words"]:
                self.hold(16, not committed, f"{what} moved a rank")
                continue
            if option(order, "--to") and (alone or order["words"][0] == "move"):
                self.hold(17, all(move["to"] in option(order, "--to").split(",") for move in committed), f"{what} moved a rank elsewhere")
            if order["words"][0] == "move" and order["status"] == 0 and alone:
                wanted, to = map(int, named_nodes(order)), option(order, "--to")
                self.hold(23, all(self.was_on(rank, to, order["end"]) for rank in wanted), f"{what} exited with 0, but a rank was elsewhere")
            if option(order, "--bandwidth") and alone and committed:
                most = max(sum(move["bytes"] for move in committed if move["from"] == node) for node in self.plan["nodes"])
                allowed = float(option(order, "--bandwidth")[:-4]) * 1e6 * (order["end"] - order["time"] + 0.15)
                self.hold(18, most <= allowed * 1.1, f"{what} sent {most} bytes in {order['end'] - order['time']:.2f} s")
            if option(order, "--timeout") and alone:
                self.hold(19, order["end"] - order["time"] < float(option(order, "--timeout")) + 15, f"{what} took {order['end'] - order['time']:.0f} s")
            if alone and order.get("owned") and order["time"] > self.started and not option(order, "--to") \
                    and float(option(order, "--timeout") or 60) >= 30 and self.had_room(order) and not self.plan["memory_limit"]:
                self.hold(13, order["status"] == 0, f"{what}: {order['errors'][:400]}")
            if alone and option(order, "--method"):
                for move in committed:
                    self.hold(35, move["method"] in ("stop-and-copy", "pre-copy", "replay")[:1 + ["stop-and-copy", "pre-copy", "replay"].index(
                        option(order, "--method"))], f"{what} used {move['method']}")

    def may_refuse(self, order, move):
        """For a fault that lasts, or for a memory limit."""
        return self.plan["memory_limit"] and "memory" in move["reason"] or any(
            event["what"] in ("hang", "name server") and event["time"] < order["end"] and order["time"] < event["end"]
            for event in self.record.of("fault"))

    def was_on(self, rank, node, time):
        """Then, for all that its heartbeats can tell."""
        stays = self.stays[rank]
        later = next((at for at, stay in enumerate(stays) if stay[2] >= time), len(stays) - 1)
        return not stays or node in (stay[0] for stay in stays[max(later - 1, 0):later + 2]) or stays[later][2] < time + 1

    def had_room(self, order):
        statuses = [status["answer"] for status in self.record.commands("status")
                    if status["answer"] and order["time"] < status["time"] and status["end"] < order["end"] + 3]
        return statuses and all((self.plan["slots"] or 99) * sum(
            node["state"] in ("active", "spare") and node["name"] not in named_nodes(order) for node in status["nodes"])
            >= self.plan["ranks"] for status in statuses)

    def check_closed_nodes(self):
        for drain in self.record.commands("drain"):
            if not drain.get("owned") or not attempts(drain) and drain["status"]:
                continue
            for node in named_nodes(drain) if drain["status"] == 0 else {move["from"] for move in attempts(drain)}:
                until = min([self.reopened(node, drain["time"]),
                             *(c["time"] for c in self.record.commands("cancel") if c["end"] > drain["time"] and drain["status"])])
                for order in self.orders:
                    if drain["end"] < order["time"] and order["end"] < until:
                        self.hold(14, not any(m["to"] == node and m["outcome"] == "committed" for m in attempts(order)),
                                  f"{self.describe(order)} moved a rank to {node}, which was closed")

    def check_moves(self):
        for rank, epochs in self.commits.items():
            for move, *_ in epochs.values():
                self.hold(8, move["channels"] < self.plan["ranks"] + 1, f"rank {rank} flushed {move['channels']} channels")
        twins = [move for moves in self.commits.values() for move, *_ in moves.values() if move["method"] == "replay"]
        twins = [move for move in twins if not move["twin_failure"]]
        if self.plan["scenario"] == "twins" and len(twins) > 2:
            self.hold(34, any(move["predicted_bytes"] > self.plan["load"]["mb"] << 19 for move in twins),
                      f"none of {len(twins)} twins predicted half of the state", len(twins))

    def check_attempts(self):
        for order in self.orders:
            moves, alone = (order["answer"] or {}).get("moves", []), not self.disturbances(order["time"], order["end"], but=order)
            for at, move in enumerate(moves):
                if alone and any(earlier["rank"] == move["rank"] and earlier["outcome"] == "aborted" and earlier["method"] == "replay"
                                 for earlier in moves[:at]):
                    self.hold(37, move["method"] != "replay", f"{self.describe(order)} gave rank {move['rank']} a second twin")
            freeze = max((move["freeze_seconds"] for move in moves if move["outcome"] == "committed"), default=0)
            if alone and freeze > 3 and order["end"] < self.end:
                for rank in set(self.record.ranks) - {move["rank"] for move in moves}:
                    self.hold(9, self.longest_silence(rank, order["time"], order["end"]) < freeze - 0.5,
                              f"{self.describe(order)} stopped rank {rank}, which did not move")

    def check_statuses(self):
        answered = [(order["end"], move) for order in self.orders for move in attempts(order) if move["outcome"] == "committed"]
        for status in self.record.commands("status"):
            if status.get("early") or status.get("killed") or status["end"] > self.end:
                continue
            what, peace = self.describe(status), not self.faults_near(status)
            if not status["answer"]:
                self.hold(94, not peace, f"{what}: {status['errors'][:200]}")
                continue
            for node in status["answer"]["nodes"]:
                if self.plan["slots"]:
                    self.hold(25, len(node["ranks"]) <= self.plan["slots"], f"{what}: {node['name']} has {node['ranks']}")
            for rank in status["answer"]["ranks"]:
                known = self.commits[rank["rank"]].get(rank["epoch"])
                self.hold(3, not known or rank["node"] in (known[0]["to"], "", None), f"{what}: {rank} contradicts a commit")
                if peace:
                    newest = max((move["epoch"] for end, move in answered if move["rank"] == rank["rank"] and end < status["time"]), default=0)
                    self.hold(94, rank["epoch"] >= newest, f"{what} shows rank {rank['rank']} in epoch {rank['epoch']} and not {newest}")
                    self.hold(69, rank["movable"] or status["time"] < self.started, f"{what}: rank {rank['rank']}: {rank['obstacle']}")

    def check_history(self):
        for command in self.record.commands("history"):
            if not command["answer"] or command["answer"]["forgotten"] or self.crashes:
                continue
            listed = Counter((move["rank"], move["epoch"]) for move in command["answer"]["moves"] if move["outcome"] == "committed")
            died = {event["node"] for event in self.record.of("power-off") if event["why"] != "drained"}
            for order in self.orders:
                for move in attempts(order):
                    if move["outcome"] == "committed" and order["end"] < command["time"] - 3 and move["from"] not in died:
                        times = listed[move["rank"], move["epoch"]]
                        self.hold(95, times == 1, f"the history has epoch {move['epoch']} of rank {move['rank']} {times} times")

    def check_returns(self):
        for event in self.record.of("return"):
            if event.get("end", NEVER) < min(self.end, self.launcher.get("end", NEVER)) or event.get("back"):
                self.hold(54 if self.plan["ssh"] else 53, event["back"], f"{event['node']} booted {self.at(event['time'])} and did not return")
        for event in self.record.of("rot"):
            self.hold(28, event.get("drained") or "files" in self.plan["load"]["with"],  # which may be refused
                      f"{event['node']}, whose disk was {event['how']} {self.at(event['time'])}, was not drained: {event.get('errors', '')[:400]}")
            self.hold(4, not event.get("hindered") or "files" in self.plan["load"]["with"] and "timed out" not in event["hindered"],
                      f"the {event['how']} disk of the spare {event['node']} held a drain up: {event.get('hindered', '')[:300]}")
        for event in self.record.of("sick"):
            self.hold(28, event.get("drained") or not event["room"] or event.get("end", NEVER) > self.end,
                      f"{event['nodes']} failed their health checks {self.at(event['time'])}, and were not drained")
        for event in self.record.of("deserted"):
            self.hold(20, event.get("drained") or not self.complete, f"the drain of {event['node']} ended with its command {self.at(event['time'])}")
        for event in self.record.of("spread"):
            if self.complete:
                self.hold(56, not event["crowded"], f"{event['crowded']} stayed crowded: {event['places']}")
        for move in self.history:
            if is_spread(move) and move["outcome"] == "committed":
                home = self.plan["nodes"][move["rank"] // self.plan["per_node"]]
                self.hold(57, move["from"] != home or move["epoch"] > 1, f"rank {move['rank']} was spread out from its first node")
