"""Nodes that are drained, closed or come back."""

from recorder.driver import PATIENCE

from .base import NEVER, Checks, attempts, is_spread, named_nodes, ordered_attempts


class Nodes(Checks):
    def check_drained_nodes(self):
        done = [
            (command, node, command["time"], command["end"])
            for command in self.record.commands("drain")
            if command["status"] == 0 and command.get("owned")
            for node in named_nodes(command)
        ]
        done += [
            (None, node, e["time"], e["end"]) for e in self.record.of("sick") if e.get("drained") for node in e["nodes"]
        ]
        done += [(None, e["node"], e["time"], e["end"]) for e in self.record.of("sigterm") if e.get("left")]
        for command, node, start, end in done:
            until = self.reopened(node, end)
            there = [
                rank
                for rank, stays in enumerate(self.stays)
                if any(
                    s[0] == node
                    and s[2] > end
                    and s[1] < until
                    and any(b[2] == node and end < int(b[1]) / 1e9 < until - 0.5 for b in self.record.beats[rank])
                    for s in stays
                )
            ]
            for promise in {
                11,
                26
                if not command
                else 27
                if "--here" in command["words"]
                else 22
                if len(named_nodes(command)) > 1
                else 11,
            }:
                self.hold(
                    promise, not there, f"{node} was called drained {self.at(end)}, but ranks {there} ran there later"
                )
            for status in self.record.commands("status"):
                if (
                    status["answer"]
                    and end < status["time"]
                    and status["end"] < min(until, self.end)
                    and not self.faults_near(status)
                ):
                    state = next(found["state"] for found in status["answer"]["nodes"] if found["name"] == node)
                    self.hold(
                        30,
                        state == "drained",
                        f"{node} was drained {self.at(end)}, and is {state} {self.at(status['time'])}",
                    )
        for event in self.record.of("sigterm"):
            is_late = self.launcher.get("end", NEVER) < event["time"] + PATIENCE - 1
            self.hold(
                26,
                event.get("left") or is_late,
                f"the agent of {event['node']} stayed after SIGTERM {self.at(event['time'])}",
            )

    def check_closed_nodes(self):
        for drain in self.record.commands("drain"):
            if not drain.get("owned") or not attempts(drain) and drain["status"]:
                continue
            for node in named_nodes(drain) if drain["status"] == 0 else {move["from"] for move in ordered_attempts(drain)}:
                until = min(
                    [
                        self.reopened(node, drain["time"]),
                        *(
                            c["time"]
                            for c in self.record.commands("cancel")
                            if c["end"] > drain["time"] and drain["status"]
                        ),
                    ]
                )
                for order in self.orders:
                    if drain["end"] < order["time"] and order["end"] < until:
                        self.hold(
                            14,
                            not any(m["to"] == node and m["outcome"] == "committed" for m in ordered_attempts(order)),
                            f"{self.describe(order)} moved a rank to {node}, which was closed",
                        )

    def check_returns(self):
        for event in self.record.of("return"):
            if event.get("end", NEVER) < min(self.end, self.launcher.get("end", NEVER)) or event.get("back"):
                self.hold(
                    55 if self.plan["slurm"] else 54 if self.plan["ssh"] else 53,
                    event["back"],
                    f"{event['node']} booted {self.at(event['time'])} and did not return",
                )
        for event in self.record.of("rot"):
            self.hold(
                28,
                event.get("drained") or "files" in self.plan["load"]["with"],  # which may be refused
                f"{event['node']}, whose disk was {event['how']} {self.at(event['time'])}, "
                f"was not drained: {event.get('errors', '')[:400]}",
            )
            self.hold(
                4,
                not event.get("hindered")
                or "files" in self.plan["load"]["with"]
                and "timed out" not in event["hindered"],
                f"the {event['how']} disk of the spare {event['node']} "
                f"held a drain up: {event.get('hindered', '')[:300]}",
            )
        for event in self.record.of("sick"):
            self.hold(
                31 if self.plan["slurm"] else 28,
                event.get("drained") or not event["room"] or event.get("end", NEVER) > self.end,
                f"{event['nodes']} fell sick {self.at(event['time'])}, and were not drained",
            )
        for event in self.record.of("deserted"):
            self.hold(
                20,
                event.get("drained") or not self.complete,
                f"the drain of {event['node']} ended with its command {self.at(event['time'])}",
            )
        for event in self.record.of("spread"):
            if self.complete:
                self.hold(56, not event["crowded"], f"{event['crowded']} stayed crowded: {event['places']}")
        for move in self.history:
            if is_spread(move) and move["outcome"] == "committed":
                home = self.plan["homes"][move["rank"]]
                self.hold(
                    57,
                    move["from"] != home or move["epoch"] > 1,
                    f"rank {move['rank']} was spread out from its first node",
                )
