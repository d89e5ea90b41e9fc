"""The main number, from the times at which a rank that stays put ended its steps.

Progress lost is the time from the command until the step rate is back, minus the steps done in
that time times the undisturbed mean step time.
"""

import math
from bisect import bisect_left, bisect_right
from statistics import median

# The rate is back at the first step, after the command has returned, that begins a stretch whose
# mean step is within this factor of the undisturbed one. So must be that of its first fifth, or a
# slow start could hide in the rest.
TOLERANCE = 1.05
STRETCH_STEPS = 5
SHORTEST_STRETCH_SECONDS = 0.25
LONGEST_STRETCH_SECONDS = 5
# The undisturbed step is averaged over blocks this long, which hold all kinds of step of a job.
BLOCK_SECONDS = 0.7
# A step that takes this much longer than usual is a stall. Snapshots mostly stop a rank for less.
STALL_SECONDS = 0.2


def stretch_steps(step_seconds):
    steps = min(STRETCH_STEPS, max(2, round(LONGEST_STRETCH_SECONDS / step_seconds)))
    return max(steps, round(SHORTEST_STRETCH_SECONDS / step_seconds))


def mean_step(ends, start, stop):
    first, last = bisect_left(ends, start), bisect_right(ends, stop) - 1
    return (ends[last] - ends[first]) / (last - first)


def usual_step(ends, start, stop):
    """The mean step, but no more than the median block's: a few slow steps would flatter a drain."""
    mean = mean_step(ends, start, stop)
    block = math.ceil(BLOCK_SECONDS / mean)
    part = ends[bisect_left(ends, start):bisect_right(ends, stop)][::-block]
    blocks = [(later - earlier) / block for later, earlier in zip(part, part[1:])]
    return min(mean, median(blocks or [mean]))


def steps_during(ends, start, stop):
    """The lengths of the steps that overlap the interval."""
    part = ends[bisect_right(ends, start) - 1:bisect_left(ends, stop) + 1]
    return [later - earlier for earlier, later in zip(part, part[1:])]


def longest_step(ends, start, stop):
    return max(steps_during(ends, start, stop))


def stalls(ends, start, stop, undisturbed_step):
    """The seconds by which each stalled step was too long."""
    excesses = (step - undisturbed_step for step in steps_during(ends, start, stop))
    return [excess for excess in excesses if excess > STALL_SECONDS]


def step_when_back(ends, returned, watched_until, undisturbed_step):
    """An index into `ends`, or None."""
    def keeps_pace(first, steps):
        return ends[first + steps] - ends[first] <= TOLERANCE * steps * undisturbed_step
    stretch = stretch_steps(undisturbed_step)
    candidates = range(bisect_left(ends, returned), bisect_right(ends, watched_until) - stretch)
    return next((step for step in candidates if keeps_pace(step, stretch)
                 and keeps_pace(step, max(1, stretch // STRETCH_STEPS))), None)


def lost_by(ends: list[float], commanded: float, moment: float, undisturbed_step: float) -> float:
    """A step that is under way at that moment counts only for the time by which it is late."""
    before, last = bisect_right(ends, commanded) - 1, bisect_right(ends, moment) - 1
    return max(ends[last], moment - undisturbed_step) - ends[before] - (last - before) * undisturbed_step


def lost_progress(ends, commanded, returned, watched_until, undisturbed_step):
    """Returns the seconds lost, and whether the rate came back. If not, the whole watch counts."""
    before, last = bisect_right(ends, commanded) - 1, bisect_right(ends, watched_until) - 1
    back = step_when_back(ends, returned, watched_until, undisturbed_step)
    end = last if back is None else back
    return ends[end] - ends[before] - (end - before) * undisturbed_step, back is not None
