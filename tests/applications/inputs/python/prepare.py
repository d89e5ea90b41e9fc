import numpy

seeds = numpy.random.default_rng(1).random((32, 32)).repeat(8, 0).repeat(8, 1) < 0.1
numpy.save("initial.npy", [1 - 0.5 * seeds, 0.25 * seeds])
