"""Stops a move at a precise moment. src/agent/hold_point.h lists the points."""

import json

from .processes import wait_until


class HoldPoints:
    """Give `environment` to the agents: to `ferry run --local`, or as a Cluster's agent_env."""

    def __init__(self, ferry):
        self._folder = ferry.make_folder(ferry.root / "holds")
        self._give = ferry.give
        self.environment = {"FERRY_HOLD_POINTS": str(self._folder)}

    def arm(self, point):
        """For the next move that reaches it."""
        draft = self._folder / "draft"
        draft.touch()
        self._give(draft).rename(self._folder / point)

    def is_held(self, point):
        return (self._folder / f"{point}.held").exists()

    def wait(self, point):
        """Returns the rank, source, destination and witness of the move that is held there."""
        held = self._folder / f"{point}.held"
        wait_until(held.exists, f"a move to reach {point}")
        return json.loads(held.read_text())

    def release(self, point):
        (self._folder / f"{point}.held").unlink()

    def disarm(self, point):
        """Whether or not a move has reached it."""
        try:
            (self._folder / point).unlink()
        except FileNotFoundError:
            self.wait(point)
            self.release(point)
