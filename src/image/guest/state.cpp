#include "image/guest/state.h"

#include <link.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/own_locks.h"
#include "image/guest/kept_errno.h"
#include "image/trace/trampoline_code.h"

extern "C" [[gnu::visibility("hidden")]] void ferry_trampoline();
asm(".pushsection .text\n.hidden ferry_trampoline\n.globl "
    "ferry_trampoline\nferry_trampoline:\n" FERRY_TRAMPOLINE_CODE ".popsection");

namespace ferry::image {
namespace {

// A program that a moved process starts sees the same numbers as that process.
void inherit_table(IdTable& table) {
  const long file = syscall(SYS_openat, AT_FDCWD, id_table_path, O_RDONLY | O_CLOEXEC);
  if (file < 0) return;
  syscall(SYS_read, file, &table, sizeof table);
  syscall(SYS_close, file);
}

long map_at(Address address, std::size_t bytes) {
  return syscall(SYS_mmap, address, bytes, PROT_READ | PROT_WRITE,
                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0L);
}

GuestState* map_state() {
  const KeptErrno kept;
  map_at(trampoline_records, trampoline_records_step);
  const long address = map_at(guest_state_address, sizeof(GuestState));
  if (address == -1) return nullptr;
  syscall(SYS_madvise, address, sizeof(GuestState), MADV_NOHUGEPAGE);  // little of it is used
  auto* const state = reinterpret_cast<GuestState*>(address);
  inherit_table(state->ids);
  state->usage = {FileUsage::valid, reinterpret_cast<Address>(_r_debug.r_map),
                  reinterpret_cast<Address>(&ferry_trampoline)};
  state->usage.own_locks =
      reinterpret_cast<char*>(&own_locks) - static_cast<char*>(__builtin_thread_pointer());
  return state;
}

// Libraries that start before this one may map the state earlier. This maps it at the latest.
[[gnu::constructor]] void start() {
  guest_state();
}

}  // namespace

GuestState* guest_state() {
  static std::atomic<bool> tried = false;
  static std::atomic<GuestState*> state = nullptr;
  if (!tried && !tried.exchange(true)) state = map_state();
  return state;
}

std::uint64_t move_count() {
  GuestState* const state = guest_state();
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const std::uint64_t moves = state ? std::atomic_ref(state->ids.header.moves).load() : 0;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return moves;
}

// A move in the middle of this gives a wrong answer, but each read stays within the table.
FileId to_virtual(FileId real) {
  if (move_count() == 0) return real;
  const auto& [header, files] = guest_state()->ids;
  return to_virtual(real, {header.devices.data(), header.device_count},
                    {files.data(), header.file_count}, header.moves);
}

FileTimes to_virtual(FileTimes times, FileId real, bool is_directory) {
  if (move_count() == 0) return times;
  const auto& [header, files] = guest_state()->ids;
  return to_virtual(times, real, is_directory, {files.data(), header.file_count}, header.arrived);
}

void begin_tree_walk() {
  if (GuestState* const state = guest_state()) ++std::atomic_ref(state->usage.tree_walks);
}

void end_tree_walk() {
  if (GuestState* const state = guest_state()) --std::atomic_ref(state->usage.tree_walks);
}

}  // namespace ferry::image
