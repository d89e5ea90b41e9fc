#include "image/guest/affinity_calls.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "image/guest/next.h"
#include "image/guest/state.h"

namespace ferry::image {
namespace {

bool has_earlier_cpu(std::size_t bytes, const cpu_set_t* cpus) {
  for (int cpu = 0; move_count() > 0 && cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET_S(cpu, bytes, cpus) && CPU_ISSET(cpu, &guest_state()->cpus.earlier)) return true;
  }
  return false;
}

const cpu_set_t* present_cpus() {
  return &guest_state()->cpus.present;
}

}  // namespace

long after_setaffinity(long result, pid_t thread, std::size_t bytes, const cpu_set_t* cpus) {
  if (result == 0 || errno != EINVAL || !has_earlier_cpu(bytes, cpus)) return result;
  return syscall(SYS_sched_setaffinity, thread, sizeof(cpu_set_t), present_cpus());
}

// Attributes cannot be copied. As they are, they can start no thread on this host.
bool replace_earlier_cpus(const pthread_attr_t* attributes) {
  cpu_set_t cpus{};
  return attributes != nullptr &&
         pthread_attr_getaffinity_np(attributes, sizeof cpus, &cpus) == 0 &&
         CPU_COUNT(&cpus) < CPU_SETSIZE && has_earlier_cpu(sizeof cpus, &cpus) &&
         pthread_attr_setaffinity_np(const_cast<pthread_attr_t*>(attributes), sizeof cpus,
                                     present_cpus()) == 0;
}

}  // namespace ferry::image

using namespace ferry::image;

#pragma GCC visibility push(default)

int sched_setaffinity(pid_t thread, std::size_t bytes, const cpu_set_t* cpus) noexcept {
  const int result = FERRY_NEXT_VERSION(sched_setaffinity, "GLIBC_2.3.4")(thread, bytes, cpus);
  return static_cast<int>(after_setaffinity(result, thread, bytes, cpus));
}

int pthread_setaffinity_np(pthread_t thread, std::size_t bytes, const cpu_set_t* cpus) noexcept {
  const auto set = FERRY_NEXT_VERSION(pthread_setaffinity_np, "GLIBC_2.3.4");
  const int error = set(thread, bytes, cpus);
  if (error != EINVAL || !has_earlier_cpu(bytes, cpus)) return error;
  return set(thread, sizeof(cpu_set_t), present_cpus());
}

#pragma GCC visibility pop
