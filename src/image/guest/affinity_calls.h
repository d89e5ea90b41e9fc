// A program may bind a thread by CPU numbers that it has read on an earlier host, as OpenMP
// runtimes do. If this host has none of them to give, the thread gets all of the rank's CPUs.
#pragma once

#include <pthread.h>

#include <cstddef>

namespace ferry::image {

// For a call of sched_setaffinity that has given `result`, and has set errno.
long after_setaffinity(long result, pid_t thread, std::size_t bytes, const cpu_set_t* cpus);

// For attributes that pthread_create has refused. Whether it has changed them.
bool replace_earlier_cpus(const pthread_attr_t* attributes);

}  // namespace ferry::image
