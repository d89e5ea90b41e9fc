#include "image/replay/scan.h"

#include <sched.h>
#include <sys/mman.h>

#include "base/replay_control.h"
#include "image/scanner/job.h"
#include "image/threads/thread.h"
#include "image/trace/calls.h"

asm(R"(
  .pushsection .rodata
  .hidden ferry_scanner_start, ferry_scanner_end
  .globl ferry_scanner_start, ferry_scanner_end
ferry_scanner_start:
  .incbin ")" FERRY_SCANNER_FILE R"("
ferry_scanner_end:
  .popsection
)");
extern "C" const std::byte ferry_scanner_start[], ferry_scanner_end[];

namespace ferry::image {
namespace {

using scanner::Piece;

constexpr std::uint64_t block_bytes = 64 * kibibyte;

// More threads would only wait for the memory bus, and a small job is done before they start.
constexpr std::uint64_t threads_max = 16;
constexpr std::uint64_t pieces_per_thread_min = 256;

constexpr Range code{replay::log_address + 2 * replay::log_bytes_max, mebibyte};
constexpr Range stacks{code.start + code.size, threads_max * 64 * kibibyte};
constexpr Address job_address = stacks.start + stacks.size;

cpu_set_t host_cpus() {
  cpu_set_t cpus{};
  sched_getaffinity(getpid(), sizeof cpus, &cpus);
  return cpus;
}

Result<> map(Tracee& tracee, Range range, int protection) {
  Calls calls(tracee);
  calls.add("map the scanner", SYS_mmap, range.start, range.size, protection,
            MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  FERRY_TRY(calls.run());
  return {};
}

template <class Work>
Result<> with_mapping(Tracee& tracee, Range range, int protection, Work work) {
  FERRY_TRY(map(tracee, range, protection));
  Result<> outcome = work();
  Calls calls(tracee);
  calls.add("unmap the scanner", SYS_munmap, range.start, range.size);
  FERRY_TRY(calls.run());
  return outcome;
}

// The threads may use all of the host's CPUs, also if the process is bound. With more threads than
// CPUs, the scan gets the larger share of the CPUs on which other ranks poll.
Result<> run_threads(Tracee& tracee, std::size_t piece_count, ScanCpus share) {
  const cpu_set_t cpus = host_cpus();
  const std::uint64_t cpu_count = CPU_COUNT(&cpus);
  const std::uint64_t count = std::min<std::uint64_t>(
      {threads_max, (share == ScanCpus::all ? 2 * cpu_count : cpu_count / 2) + 1,
       1 + piece_count / pieces_per_thread_min});
  const std::vector<int> threads = FERRY_TRY(create_unnumbered_threads(tracee, count));
  if (threads.empty()) return fail("cannot start a thread to scan its memory (see ulimit -u)");
  for (const int thread : threads) sched_setaffinity(thread, sizeof cpus, &cpus);
  return tracee.run_until_exit(threads, code.start, job_address, stacks);
}

Result<> scan(Tracee& tracee, std::uint64_t seed, std::span<Piece> pieces, ScanCpus share) {
  if (pieces.empty()) return {};
  const RemoteMemory& memory = tracee.memory();
  const Range list{job_address + sizeof(scanner::Job), pieces.size_bytes()};
  const auto run = [&]() -> Result<> {
    FERRY_TRY(memory.write(code.start, {ferry_scanner_start, ferry_scanner_end}));
    FERRY_TRY(memory.store(job_address, scanner::Job{seed, pieces.size()}));
    FERRY_TRY(memory.scatter({&list, 1}, std::as_bytes(pieces)));
    FERRY_TRY(run_threads(tracee, pieces.size(), share));
    return memory.gather({&list, 1}, std::as_writable_bytes(pieces));
  };
  return with_mapping(tracee, code, PROT_READ | PROT_EXEC, [&] {
    return with_mapping(tracee, {stacks.start, list.end() - stacks.start}, PROT_READ | PROT_WRITE,
                        run);
  });
}

}  // namespace

std::vector<Range> digest_blocks_of(const Ranges& pages) {
  std::vector<Range> blocks;
  for (const Range& run : pages) {
    for (Address start = run.start; start < run.end(); start = blocks.back().end())
      blocks.push_back({start, std::min(run.end() - start, block_bytes - start % block_bytes)});
  }
  return blocks;
}

Result<BlockDigests> digest_inside(Tracee& tracee, std::span<const Range> blocks,
                                   std::uint64_t seed, ScanCpus share) {
  std::vector<Piece> pieces;
  for (const auto [start, size] : blocks) pieces.push_back({start, size});
  FERRY_TRY(scan(tracee, seed, pieces, share));
  BlockDigests digests;
  for (const Piece& piece : pieces) digests.push_back(piece.result);
  return digests;
}

}  // namespace ferry::image
