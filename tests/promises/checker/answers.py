"""The answers of all commands, taken as one history."""

from collections import Counter

from .base import Checks, attempts, is_spread, is_way_back, named_nodes, option, ordered_attempts

NUMBER = (int, float)
NODE = {"name": str, "state": str, "pid": int, "ranks": list}
RANK = {"rank": int, "node": str, "epoch": int, "pid": int}
MOVE = {
    "rank": int,
    "from": str,
    "to": str,
    "epoch": int,
    "outcome": str,
    "reason": str,
    "freeze_seconds": NUMBER,
    "bytes": int,
    "channels": int,
    "control_messages": int,
}
NODE_STATES = {"active", "spare", "draining", "drained", "lost", "starting"}


def fits(shape, values):
    return all(isinstance(value.get(key), kind) for value in values for key, kind in shape.items())


def commits_of(command):
    return [move for move in (command["answer"] or {}).get("moves", []) if move["outcome"] == "committed"]


def places_in(status):
    return {rank["rank"]: (rank["node"], rank["epoch"]) for rank in status["answer"]["ranks"]}


class Answers(Checks):
    def check_due_statuses(self):
        for command in self.record.of("command", "usage"):
            if command.get("due") is not None:
                text = f"{self.describe(command)} gave {command['status']}: {command['errors'][:300]}"
                self.hold(24, command["status"] == command["due"], text)

    def check_shapes(self):
        for order in self.orders:
            for move in (order["answer"] or {}).get("moves", []):
                outcomes = ("planned" if "--dry-run" in order["words"] else "committed", "aborted", "refused")
                holds = fits(MOVE, [move]) and move["outcome"] in outcomes
                holds = holds and (move["outcome"] != "committed" or min(move["bytes"], move["freeze_seconds"]) > 0)
                self.hold(24, holds, f"{self.describe(order)}: {move}")

    def check_tables(self):
        known = {}
        for status in self.record.commands("status"):
            if (status["answer"] or {}).get("state") != "running":
                continue
            what, ranks, nodes = self.describe(status), status["answer"]["ranks"], status["answer"]["nodes"]
            by_rank = sorted((rank["rank"], rank["node"]) for rank in ranks if rank.get("state") != "exited")
            by_node = sorted((rank, node["name"]) for node in nodes for rank in node["ranks"])
            self.hold(24, fits(NODE, nodes) and fits(RANK, ranks) and {n["state"] for n in nodes} <= NODE_STATES, what)
            self.hold(3, sorted(rank["rank"] for rank in ranks) == list(self.record.ranks), f"{what} lists {by_rank}")
            self.hold(24, by_rank == by_node, f"{what} has {by_rank} by rank, but {by_node} by node")
            full = [node for node in nodes if node["ranks"] and node["state"] in ("drained", "spare")]
            self.hold(11, not full, f"{what}: {full}")
            for rank in ranks:
                first = known.setdefault((rank["rank"], rank["epoch"]), rank["node"])
                self.hold(3, first == rank["node"], f"{what}: {rank} was on {first} in that epoch")
                self.hold(69, rank["movable"] == (rank["obstacle"] == ""), f"{what}: {rank}")

    def check_alarms(self):
        has_cause = self.plan["obstacle"] or self.record.of("rot") or self.plan["memory_limit"]
        has_cause = has_cause or any(event["what"] == "hang" for event in self.record.of("fault"))
        for printed in [] if has_cause else self.record.printed:
            alarms = [line for line in printed["stderr"] if "could not be drained now" in line]
            self.hold(69, not alarms, f"the launcher said: {alarms[:1]}")

    def check_patient_orders(self):
        """With time enough, no rank stays for its children."""
        for order in self.orders:
            for move in {move["rank"]: move for move in attempts(order)}.values() if order.get("patient") else []:
                gave_up = "child process" in move["reason"] and f"rank {move['rank']} stays on" in order["errors"]
                self.hold(65, not gave_up, f"{self.describe(order)} gave up: {move['reason']}")

    def check_single_execution(self):
        """A drain closes its nodes first, so no rank has cause to leave one twice, but for a way back after a wave."""
        undone = {(m["rank"], m["epoch"] - 1) for m in self.history if is_way_back(m) and m["outcome"] == "committed"}
        for order in self.orders:
            counts = Counter(
                (move["rank"], order["words"][0] == "drain" and move["from"])
                for move in commits_of(order)
                if (move["rank"], move["epoch"]) not in undone and not is_way_back(move)
            )
            self.hold(23, max(counts.values(), default=1) == 1, f"{self.describe(order)} moved a rank twice")

    def check_untold_moves(self):
        told = {(move["rank"], move["epoch"]) for order in self.orders for move in commits_of(order)}
        unasked = {event["node"] for event in self.record.of("sigterm", "rot", "eviction")}
        unasked.update(node for event in self.record.of("sick", "fault") for node in event.get("nodes", []))
        spreads = self.lawful_spreads()
        for history in self.record.commands("history")[-1:]:
            commits = {(move["rank"], move["epoch"]): move for move in commits_of(history)}
            for key, listed in commits.items():
                # A way back belongs to the order that has sent the rank away.
                move = commits.get((key[0], key[1] - 1), listed) if is_way_back(listed) else listed
                holds = key in {*told, *spreads} or move["from"] in unasked
                holds = holds or any(self.may_have_made(order, move) for order in self.orders)
                holds = holds or self.is_reunion(move) or self.is_of_a_roll(move)
                self.hold(23, holds, f"no command told of {listed}")

    def is_of_a_roll(self, move: dict) -> bool:
        rolls = self.record.of("roll")
        return any(move["from"] in roll["nodes"] and roll["time"] < move["time"] < roll["end"] for roll in rolls)

    @staticmethod
    def may_have_made(order, move):
        """Whether the command asked for such a move, and is excused from telling of it."""
        words = order["words"]
        is_silent = order["status"] not in (0, 1, 2) or "--no-wait" in words or "--json" not in words
        if "--dry-run" in words or not is_silent and move["from"] not in (order["answer"] or {}).get("unanswered", []):
            return False
        if words[0] == "drain":
            return move["from"] in named_nodes(order)
        return str(move["rank"]) in named_nodes(order) and move["to"] == option(order, "--to")

    def lawful_spreads(self):
        """A rank may leave a crowded node unasked, but not the node on which it started or was placed."""
        placed = {
            (move["rank"], move["epoch"])
            for order in self.orders
            if option(order, "--to")
            for move in commits_of(order)
            if move["to"] in option(order, "--to").split(",")
        }
        return {
            (move["rank"], move["epoch"]): move
            for move in self.history
            if move.get("outcome") == "committed"
            and is_spread(move)
            and move["from"] != self.plan["homes"][move["rank"]]
            and (move["rank"], move["epoch"] - 1) not in placed
        }

    def check_effects(self):
        """Where commands come one at a time, only their commits and spreading out change places."""
        commands = self.record.of("command") if self.plan["orderly"] else []
        for before, order, after in zip(commands, commands[1:], commands[2:], strict=False):
            if order["words"][0] in ("drain", "move") and all("ranks" in (c["answer"] or {}) for c in (before, after)):
                self.hold_effect(before, order, after)

    def hold_effect(self, before, order, after):
        what, found, spreads = self.describe(order), places_in(after), self.lawful_spreads()
        due = places_in(before) | {move["rank"]: (move["to"], move["epoch"]) for move in commits_of(order)}
        routes = {rank: [place] for rank, place in due.items()}
        for rank, route in routes.items():
            while route[-1][1] < found.get(rank, route[-1])[1] and (move := spreads.get((rank, route[-1][1] + 1))):
                route.append((move["to"], move["epoch"]))
        self.hold(4, found == {rank: route[-1] for rank, route in routes.items()}, f"after {what}: {found}, not {due}")
        is_drain, states = order["words"][0] == "drain", {n["name"]: n["state"] for n in after["answer"]["nodes"]}
        if order["status"]:
            has_excuse = self.record.of("power-off") or option(order, "--timeout")
            self.hold(
                13, has_excuse or is_drain and len(named_nodes(order)) == len(states), f"{what}: {order['errors']}"
            )
        elif is_drain and "--dry-run" not in order["words"]:
            self.hold(11, all(states[name] == "drained" for name in named_nodes(order)), f"after {what}: {states}")
        elif "--dry-run" not in order["words"]:
            arrived = all(option(order, "--to") in dict(routes[int(rank)]) for rank in named_nodes(order))
            self.hold(23, arrived, f"{what} succeeded, and left {found}")
        if targets := option(order, "--to"):
            tried = {move["to"] for move in order["answer"]["moves"]}
            self.hold(17, tried <= {"", *targets.split(",")}, f"{what} tried {tried}")
        for source in {move["from"] for move in ordered_attempts(order)} if option(order, "--bandwidth") else []:
            sent = sum(move["bytes"] for move in attempts(order) if move["from"] == source)
            allowed = float(option(order, "--bandwidth")[:-4]) * 1e6 * (order["end"] - order["time"]) + (1 << 20)
            self.hold(18, sent <= allowed, f"{what} sent {sent} bytes from {source}")
