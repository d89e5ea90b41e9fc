"""Pictures of the results, as SVG files."""

from statistics import median

from matplotlib import rcParams
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullLocator

from tables import costs, of_samples

rcParams["svg.fonttype"] = "none"  # Text as text, not as outlines, keeps the files small.


def label(result):
    return f"{result['title']}, {result['link_gbit']} Gbit/s"


def draw_steps(axes, result):
    ends = result["trace"]["ends"]
    axes.axvspan(0, result["trace"]["returned"], color="0.9", label="ferry drain")
    axes.stairs([later - earlier for earlier, later in zip(ends, ends[1:])], ends, baseline=None)
    axes.axhline(median(result["raw_copy_seconds"]), color="C3", linestyle=":", label="raw copy")
    axes.set(yscale="log", xlabel="seconds since the command", ylabel="step time, s",
             title=f"The worst drain: {label(result)}")
    axes.yaxis.set(major_locator=LogLocator(subs=(1, 2, 5)), major_formatter="{x:g}",
                   minor_locator=NullLocator())
    axes.legend(loc="center left")


def draw_ratios(axes, results, ratios_of, meaning):
    """A line of dots for each result, one dot for each run."""
    for line, result in enumerate(results):
        ratios = ratios_of(result)
        axes.plot(ratios, [line] * len(ratios), "o", color="C0", alpha=0.5)
    axes.axvline(1, color="C3", linestyle=":")
    axes.set_yticks(range(len(results)), map(label, results))
    axes.set(xlabel=meaning, ylim=(len(results) - 0.5, -0.5))


def losses(result):
    return [lost / median(result["raw_copy_seconds"]) for lost in of_samples(result)]


def save(path, height_inches, draw_on, *arguments):
    figure = Figure(figsize=(8, height_inches), layout="constrained")
    draw_on(figure.subplots(), *arguments)
    figure.savefig(path)


def draw(results, folder):
    drains, standing = ([result for result in results if result["kind"] == kind]
                        for kind in ("loss", "standing"))
    for result in drains:
        save(folder / f"steps-{result['row']}-{result['link_gbit']}gbit.svg", 3, draw_steps, result)
    if drains:
        save(folder / "progress-lost.svg", 1 + 0.3 * len(drains), draw_ratios, drains, losses,
             "progress lost over the raw copy's time")
    if standing:
        save(folder / "standing-cost.svg", 1 + 0.3 * len(standing), draw_ratios, standing, costs,
             "ferry's time over mpirun's")
