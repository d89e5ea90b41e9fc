#include "rank/mpi/mpich_waits.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <map>
#include <mutex>
#include <utility>

#include "base/fd.h"
#include "base/text.h"
#include "rank/mpi/symbols.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/store.h"

namespace ferry::rank::mpi {
namespace {

constexpr int thread_multiple = 3;

std::atomic<bool> threads_may_compete = false;
std::mutex mutex;

// By name. Never destroyed: the program may call MPI_Finalize from an exit handler.
std::map<std::string, std::span<std::uint64_t>>& segments() {
  static auto& all = *new std::map<std::string, std::span<std::uint64_t>>;
  return all;
}

// A second mapping, which stays when MPICH ends. `range` is as in /proc/self/maps.
std::span<std::uint64_t> view_of(const std::string& range) {
  char* rest = nullptr;
  const std::uintptr_t start = std::strtoull(range.c_str(), &rest, 16);
  const std::size_t bytes = std::strtoull(rest + 1, nullptr, 16) - start;
  void* const view = mremap(std::bit_cast<void*>(start), 0, bytes, MREMAP_MAYMOVE);
  if (view == MAP_FAILED) return {};
  return {static_cast<std::uint64_t*>(view), bytes / sizeof(std::uint64_t)};
}

void take_over_segments() {
  const std::scoped_lock lock(mutex);
  const std::string maps = read_file("/proc/self/maps").value_or("");
  for (const std::string_view line : split(maps, "\n")) {
    const auto words = split(line, " ");
    if (words.size() < 6 || !words[5].starts_with("/dev/shm/mpich_")) continue;
    const std::string name(words[5]);
    unlink(name.c_str());  // a move or a crash would leave it behind
    if (!pmi::job_is_native() && !segments().contains(name))
      segments()[name] = view_of(std::string(words[0]));
  }
}

}  // namespace

// A session has the highest level, whatever it asked for.
void watch_mpich(bool is_session) {
  // Ranks that share the files need not open a session together.
  if (is_session && pmi::job_is_native()) return;
  if (pmi::job_is_native()) pmi::Store::instance().barrier();  // its neighbours map the same
  int level = thread_multiple;
  if (!is_session) find_next<int(int*)>("PMPI_Query_thread")(&level);
  if (level >= thread_multiple) threads_may_compete = !pmi::job_is_native();
  take_over_segments();
}

bool mpich_threads_may_compete() {
  return threads_may_compete;
}

bool mpich_has_talked_to_itself() {
  static std::uint64_t last_digest = 0;
  const std::scoped_lock lock(mutex);
  std::uint64_t digest = 0;
  for (const auto& [name, words] : segments()) {
    for (std::size_t at = 0; at < words.size(); ++at) digest += words[at] * (2 * at + 1);
  }
  return std::exchange(last_digest, digest) != digest;
}

}  // namespace ferry::rank::mpi
