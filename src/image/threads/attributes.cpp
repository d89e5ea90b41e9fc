#include "image/threads/attributes.h"

#include <linux/membarrier.h>
#include <sys/prctl.h>

#include "image/memory/sparse_blocks.h"
#include "image/numa/binding.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// For arch_prctl, since Linux 5.16.
constexpr int get_permitted_registers = 0x1022;
constexpr int request_registers = 0x1023;
constexpr int amx_tiles = 18;

// The command that registers for each of these is the next higher bit.
constexpr std::array<std::uint32_t, 3> private_barriers{MEMBARRIER_CMD_PRIVATE_EXPEDITED,
                                                        MEMBARRIER_CMD_PRIVATE_EXPEDITED_SYNC_CORE,
                                                        MEMBARRIER_CMD_PRIVATE_EXPEDITED_RSEQ};
constexpr int get_barrier_registrations = 1 << 9;  // since Linux 6.3

// A private barrier fails unless the process has registered for it.
Result<std::uint32_t> capture_barriers(Tracee& tracee) {
  Calls calls(tracee);
  for (const std::uint32_t barrier : private_barriers) calls.attempt(SYS_membarrier, barrier);
  calls.attempt(SYS_membarrier, get_barrier_registrations);
  const auto listed = static_cast<std::int64_t>(FERRY_TRY(calls.run()));
  std::uint32_t commands = listed > 0 ? listed & MEMBARRIER_CMD_REGISTER_GLOBAL_EXPEDITED : 0;
  for (std::size_t i = 0; i < private_barriers.size(); ++i)
    commands |= calls.result(i) == 0 ? private_barriers[i] << 1 : 0;
  return commands;
}

}  // namespace

Result<Attributes> capture_attributes(Tracee& tracee) {
  const std::string status = FERRY_TRY(read_proc(tracee.pid(), "status"));
  const std::string personality = FERRY_TRY(read_proc(tracee.pid(), "personality"));
  Attributes attributes{
      .limits = FERRY_TRY(read_limits(tracee.pid())),
      .file_mode_mask = static_cast<std::uint32_t>(leading_number(value_after(status, "Umask"), 8)),
      .personality = static_cast<std::uint32_t>(leading_number(personality, 16)),
      .no_new_privileges = value_after(status, "NoNewPrivs") == "1",
      .host_cpus = offered_cpus({})};
  Calls calls(tracee);
  const Address permitted = calls.place(attributes.permitted_registers);
  calls.attempt(SYS_arch_prctl, get_permitted_registers, permitted);
  calls.attempt(SYS_prctl, PR_GET_THP_DISABLE);
  attributes.huge_page_setting = FERRY_TRY(calls.run());
  attributes.barriers = FERRY_TRY(capture_barriers(tracee));
  attributes.permitted_registers = calls.fetch<std::uint64_t>(permitted);
  return attributes;
}

Result<> restore_attributes(Tracee& restore_target, const Attributes& attributes) {
  Calls calls(restore_target);
  calls.add("set the umask", SYS_umask, attributes.file_mode_mask);
  calls.attempt(SYS_personality, attributes.personality);
  restore_huge_page_setting(calls, attributes.huge_page_setting);
  if (attributes.no_new_privileges)
    calls.add("forgo privileges", SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  for (std::uint32_t left = attributes.barriers; left != 0; left &= left - 1)
    calls.add("register for memory barriers", SYS_membarrier, left & -left);
  if ((attributes.permitted_registers >> amx_tiles & 1) != 0) {
    calls.add("get leave to use AMX", SYS_arch_prctl, request_registers, amx_tiles);
  }
  FERRY_TRY(calls.run());
  return {};
}

}  // namespace ferry::image
