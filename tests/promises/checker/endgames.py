"""What the launcher's last words must name, and what must stay untouched."""

import re

from .base import Checks


class Endgames(Checks):
    def words_of_ferry(self, launcher=-1):
        return [line for line in self.record.printed[launcher]["stderr"] if not line.startswith("@")]

    def check_lost_ranks(self):
        for event in self.record.of("lost ranks"):
            lists = [
                re.search(r"with ranks? ([\d,-]+)", line) for line in self.words_of_ferry() if event["node"] in line
            ]
            named = [
                [
                    rank
                    for first, last in re.findall(r"(\d+)(?:-(\d+))?", found[1])
                    for rank in range(int(first), int(last or first) + 1)
                ]
                for found in lists
                if found
            ]
            self.hold(
                39, self.status == 125 and event["ranks"] in named, f"{event['ranks']} were lost, and not {named}"
            )

    def check_fatal_cuts(self):
        for event in self.record.of("fault"):
            if event.get("fatal"):
                words, nodes = self.words_of_ferry(), [name for (name,) in event["ways"]]
                errors = [line for line in words if "mend the network" not in line]
                named = any(all(word in line for word in ("rank", *nodes)) for line in errors)
                self.hold(
                    41, self.status == 125 and named, f"exit {self.status} after {nodes} were parted: {words[-2:]}"
                )

    def check_small_ports(self):
        for event in self.record.of("narrows stay"):
            if "node" in event:
                said = any(event["node"] in line and "MTU" in line for line in self.words_of_ferry(0))
                self.hold(42, said, f"no word of the large packets that {event['node']} loses")

    def check_squatters(self):
        for event in self.record.of("fault"):
            if event["what"] == "squatter":
                self.hold(74, event["kept"], f"another's {event['name']} on {event['node']} was replaced")
