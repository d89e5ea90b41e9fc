"""Clauses of promises whose main part is checked elsewhere."""

import re

from .base import NEVER, Checks, attempts, is_spread, logged_at, named_nodes, option, ordered_attempts

MOST_DELAY = 20  # seconds, for a move that has been called off to end


class Clauses(Checks):
    def check_cancels(self):
        for event in self.record.of("revoked"):
            what = f"the drain of {event['node']} was called off {self.at(event['since'])}"
            finished = event["state"] == "drained" and not event["ranks"] and not event["drain"]
            self.hold(21, event["status"] == 0, f"{what}, and cancel exited with {event['status']}")
            self.hold(21, finished or event["state"] in ("active", "spare"), f"{what}, and it is {event['state']}")
            self.hold(21, event["time"] < event["since"] + MOST_DELAY, f"{what}, and its moves went on")
            self.hold(21, "drained" not in event.get("errors", ""), f"{what}, but then: {event.get('errors')}")
            # A node that the operator has been told may lose power must not have been opened.
            if event["waited"] and event["drain"] == 0:
                self.hold(11, event["state"] == "drained", f"{what}; it exited with 0, and the node is open")

    def check_control_messages(self):
        """A lock that changes hosts costs three for each node with ranks. Failed attempts are charged to later ones."""
        for_locks = 3 * self.plan["ranks"] * bool(re.search("locks|files|ledgers|rivals", self.plan["load"]["with"]))
        failures = [logged_at(line) for lines in self.record.logs.values() for line in lines if "fails after" in line]
        for order in self.orders:
            moves, retried = attempts(order), any(order["time"] - 1 < time < order["end"] for time in failures)
            if {move["outcome"] for move in moves} == {"committed"} and not retried and not self.faults_near(order):
                for move in moves:
                    count = move["control_messages"]
                    holds = count <= 4 * move["channels"] + 32 + for_locks
                    self.hold(8, holds, f"{self.describe(order)}: {count} messages for {move['channels']} channels")

    def check_refused_wrappers(self):
        for event in self.record.of("trespass"):
            errors = [line for line in event["errors"].splitlines() if line.startswith("ferry")]
            holds = event["status"] == 125 and len(errors) == 1
            self.hold(63, holds, f"`env {event['word']}` gave {event['status']}: {event['errors'][:300]}")

    def check_common_stalls(self):
        for order in self.record.commands("drain"):
            moves = attempts(order)
            if order.get("together") and order["end"] < self.end and {m["outcome"] for m in moves} == {"committed"}:
                gaps = {node: [self.gap(m["rank"], order) for m in moves if m["from"] == node] for node in
                        {move["from"] for move in moves}}
                spans = [(min(gap[0] for gap in found), max(gap[1] for gap in found)) for found in gaps.values()]
                holds = max(span[0] for span in spans) < min(span[1] for span in spans)
                self.hold(22, holds, f"{self.describe(order)} froze its nodes one after the other")

    def gap(self, rank, order):
        """The last heartbeat before that order moved the rank, and the first after."""
        stays = self.stays[rank]
        gaps = [(old[2], new[1]) for old, new in zip(stays, stays[1:]) if old[2] > order["time"] - 1]
        return next((gap for gap in gaps if gap[1] > order["time"]), (order["time"], NEVER))

    def check_placed_ranks(self):
        for order in self.orders:
            alone = order["words"][0] == "move" or self.plan["scenario"] == "settlers"
            for move in ordered_attempts(order) if option(order, "--to") and alone else []:
                if move["outcome"] == "committed":
                    following = self.commits[move["rank"]].get(move["epoch"] + 1, [])
                    holds = not any(map(is_spread, following))
                    self.hold(57, holds, f"rank {move['rank']} was spread out after {self.describe(order)}")

    def check_untended_cuts(self):
        for event in self.record.of("fault"):
            if event.get("untended"):
                said = [line for line in self.record.printed[-1]["stderr"] if line.startswith("ferry")]
                nodes = [name for (name,) in event["ways"]]
                warned = any("mend the network" in line and all(name in line for name in nodes) for line in said)
                self.hold(41, warned, f"no warning names {nodes}: {said}")
                seconds, timeout = self.launcher.get("end", NEVER) - event["time"], self.plan["node_timeout"]
                holds = self.status == 125 and timeout <= seconds < 2 * timeout + 40
                self.hold(41, holds, f"exit {self.status}, {seconds:.0f} s after {nodes} were parted")

    def check_messages_of_failures(self):
        for order in self.orders:
            if order["status"] != 1 or order["end"] > self.end or "--dry-run" in order["words"]:
                continue
            last = {move["rank"]: move for move in (order["answer"] or {}).get("moves", [])}
            failed = [move for move in last.values() if move["outcome"] in ("aborted", "refused")]
            if failed:
                text = order["errors"]
                holds = any(re.search(rf"rank {move['rank']}\b", text) and move["from"] in text for move in failed)
                self.hold(15, holds and "phase" in text, f"{self.describe(order)} said only: {text[:300]}")

    def check_dry_runs(self):
        for order in self.record.commands("drain"):
            if "--dry-run" in order["words"] and not self.disturbances(order["time"] - 1, order["end"] + 1, but=order):
                moved = [rank for rank, stays in enumerate(self.stays) for old, new in zip(stays, stays[1:])
                         if old[0] in named_nodes(order) and order["time"] < old[2] < order["end"]]
                self.hold(16, not moved, f"ranks {moved} left during {self.describe(order)}")

    def check_twins_of_windows(self):
        """Only --method may ask for one."""
        for order in self.orders if "windows" in self.plan["load"]["with"] else []:
            twins = sum(move["method"] == "replay" for move in attempts(order))
            self.totals["twins of ranks with windows"] += twins
            if not option(order, "--method") and not self.disturbances(order["time"], order["end"], but=order):
                for move in attempts(order):
                    self.hold(35, move["method"] != "replay", f"{self.describe(order)} gave a rank with windows a twin")

    def check_named_obstacles(self):
        promise, name = self.plan["obstacle"] or (None, None)
        moves = [move for order in self.orders for move in attempts(order)]
        refused = [move for move in moves if name and re.search(name, move["reason"])]
        if promise == 68 and refused:
            ranks = [rank for status in self.record.commands("status") if status["time"] < self.end
                     for rank in (status["answer"] or {}).get("ranks", [])]
            shown = any(not rank["movable"] for rank in ranks)
            said = any("could not be drained now" in line for line in self.record.printed[0]["stderr"])
            text = f"status {'named' if shown else 'missed'} and the launcher {'named' if said else 'missed'} this"
            self.hold(69, shown and said, f"{text}: {refused[0]['reason']}")
