"""Gray-Scott reaction and diffusion, on a strip of rows with a halo row at each end."""

import numpy


def laplacian(field):
    inner = field[1:-1]
    return field[:-2] + field[2:] + numpy.roll(inner, 1, axis=1) + numpy.roll(inner, -1, axis=1) - 4 * inner


def advance(u, v, feed, kill):
    reaction = u[1:-1] * v[1:-1] ** 2
    u[1:-1] += 0.16 * laplacian(u) - reaction + feed * (1 - u[1:-1])
    v[1:-1] += 0.08 * laplacian(v) + reaction - (feed + kill) * v[1:-1]
