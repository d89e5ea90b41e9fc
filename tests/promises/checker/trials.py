"""Notices, second attempts, options and bad links."""

from .base import Checks, attempts

NOTICE = 30  # seconds


class Trials(Checks):
    def check_notices(self):
        for order in self.record.commands("drain"):
            if order.get("aloof"):
                seconds = order["end"] - order["time"]
                holds = order["status"] == 0 and seconds < NOTICE
                self.hold(29, holds, f"{self.describe(order)} exited with {order['status']} after {seconds:.0f} s")

    def check_second_attempts(self):
        """The scenario has two empty spares."""
        for order in self.record.commands("drain"):
            moves = attempts(order) if order.get("spoiled") else []
            for failed, following in zip(moves, moves[1:]):
                if failed["outcome"] == "aborted" and failed["method"] == "replay":
                    self.hold(
                        37,
                        following["method"] != "replay" and following["to"] != failed["to"],
                        f"{self.describe(order)} failed at {failed['to']}, "
                        f"and went on to {following['to']} by {following['method']}",
                    )

    def check_options(self):
        for event in self.record.of("misuse"):
            holds = event["status"] == 2 and event["option"].lstrip("-") in event["errors"]
            self.hold(93, holds, f"{event['option']} gave {event['status']}: {event['errors'][:200]}")
        if not self.plan["ignored"]:
            return
        said = any(self.plan["ignored"] in line for line in self.record.printed[0]["stderr"])
        self.hold(93, said, f"no note says that {self.plan['ignored']} is ignored")
        taken = set()
        for rank, facts in enumerate(self.record.facts):
            greeting, *cpus = facts["O"][0].split()
            places = {(rank // self.plan["per_node"], cpu) for cpu in cpus}
            holds = len(set(facts["O"])) == 1 and greeting == "hello" and len(cpus) in (2, 4)  # with SMT, 4
            self.hold(93, holds and not places & taken, f"rank {rank} had {set(facts['O'])}", len(facts["O"]))
            taken |= places

    def check_bad_links(self):
        for event in self.record.of("fault"):
            if event["what"] != "lossy link" or "named" not in event:
                continue
            name, *bad_spare = event["nodes"]
            named = {*event["named"], *(e["node"] for e in self.history if e.get("event") == "suspected")}
            self.hold(97, named == {name}, f"the link of {name} lost packets, and {sorted(named)} were named")
            self.hold(
                97,
                event["drained"] != bool(bad_spare) and not set(bad_spare) & set(event["places"]),
                f"the links of {event['nodes']} lost packets, and the ranks were then on {event['places']}",
            )
