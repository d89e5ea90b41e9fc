"""The main number, from the times at which a rank that stays put ended its steps.

Progress lost is the time from the command until the step rate is back, minus the steps done in
that time times the undisturbed mean step time.
"""

from bisect import bisect_left, bisect_right

# The rate is back at the first step, after the command has returned, that begins a stretch whose
# mean step is within this factor of the undisturbed one. So must be that of its first fifth, or a
# slow start could hide in the rest.
TOLERANCE = 1.05
STRETCH_STEPS = 5
SHORTEST_STRETCH_SECONDS = 0.25
LONGEST_STRETCH_SECONDS = 5


def stretch_steps(step_seconds):
    steps = min(STRETCH_STEPS, max(2, round(LONGEST_STRETCH_SECONDS / step_seconds)))
    return max(steps, round(SHORTEST_STRETCH_SECONDS / step_seconds))


def mean_step(ends, start, stop):
    first, last = bisect_left(ends, start), bisect_right(ends, stop) - 1
    return (ends[last] - ends[first]) / (last - first)


def longest_step(ends, start, stop):
    """Of the steps that overlap the interval."""
    part = ends[bisect_right(ends, start) - 1:bisect_left(ends, stop) + 1]
    return max(later - earlier for earlier, later in zip(part, part[1:]))


def step_when_back(ends, returned, watched_until, undisturbed_step):
    """An index into `ends`, or None."""
    def keeps_pace(first, steps):
        return ends[first + steps] - ends[first] <= TOLERANCE * steps * undisturbed_step
    stretch = stretch_steps(undisturbed_step)
    candidates = range(bisect_left(ends, returned), bisect_right(ends, watched_until) - stretch)
    return next((step for step in candidates if keeps_pace(step, stretch)
                 and keeps_pace(step, max(1, stretch // STRETCH_STEPS))), None)


def lost_progress(ends, commanded, returned, watched_until, undisturbed_step):
    """Returns the seconds lost, and whether the rate came back. If not, the whole watch counts."""
    before, last = bisect_right(ends, commanded) - 1, bisect_right(ends, watched_until) - 1
    back = step_when_back(ends, returned, watched_until, undisturbed_step)
    end = last if back is None else back
    return ends[end] - ends[before] - (end - before) * undisturbed_step, back is not None
