"""What the scenarios share."""

from ..wrappers import WRAPPERS

SCENARIOS = {}


def scenario(function):
    SCENARIOS[function.__name__] = function
    return function


def some(rng, *names, chance=0.4):
    return [name for name in names if rng.random() < chance]


def weather(rng):
    actors = some(rng, "pauser", "cutter", "meddler", "mover", chance=0.3)
    return actors + some(rng, "ambusher", chance=0.6) + some(rng, "staller", chance=0.2)


def wrapper(rng):
    return rng.choice([name for name in WRAPPERS if name != "none"])
