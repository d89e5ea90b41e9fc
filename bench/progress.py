"""The main number, from the times at which a rank that stays put ended its steps.

Progress lost is the time from the command until the step rate is back, minus the steps done in
that time times the undisturbed mean step time.
"""

from bisect import bisect_left, bisect_right

# The rate is back at the first step, after the command has returned, that begins a stretch this
# long whose mean step is within this factor of the undisturbed one.
STRETCH_STEPS = 5
STRETCH_SECONDS = 0.25
TOLERANCE = 1.05


def mean_step(ends, start, stop):
    first, last = bisect_left(ends, start), bisect_right(ends, stop) - 1
    return (ends[last] - ends[first]) / (last - first)


def longest_step(ends, start, stop):
    """Of the steps that overlap the interval."""
    part = ends[bisect_right(ends, start) - 1:bisect_left(ends, stop) + 1]
    return max(later - earlier for earlier, later in zip(part, part[1:]))


def lost_progress(ends, commanded, returned, watched_until, undisturbed_step):
    """Returns the seconds lost, and whether the rate came back. If not, the whole watch counts."""
    before, last = bisect_right(ends, commanded) - 1, bisect_right(ends, watched_until) - 1
    stretch = max(STRETCH_STEPS, round(STRETCH_SECONDS / undisturbed_step))
    back = next((step for step in range(bisect_left(ends, returned), last - stretch + 1)
                 if ends[step + stretch] - ends[step] <= TOLERANCE * stretch * undisturbed_step),
                None)
    end = last if back is None else back
    return ends[end] - ends[before] - (end - before) * undisturbed_step, back is not None
