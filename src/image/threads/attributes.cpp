#include "image/threads/attributes.h"

#include <linux/membarrier.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "image/proc.h"

namespace ferry::image {
namespace {

// For arch_prctl, since Linux 5.16.
constexpr int get_permitted_registers = 0x1022;
constexpr int request_registers = 0x1023;
constexpr int amx_tiles = 18;

rlimit limit_of(int pid, std::size_t resource) {
  rlimit limit{};
  prlimit(pid, static_cast<__rlimit_resource>(resource), nullptr, &limit);
  return limit;
}

void set_limit(int pid, std::size_t resource, Limit wanted) {
  const rlim_t hard = std::min(wanted.hard, limit_of(pid, resource).rlim_max);
  const rlimit limit{std::min(wanted.soft, hard), hard};
  prlimit(pid, static_cast<__rlimit_resource>(resource), &limit, nullptr);
}

// The keeper is the parent of the process, and of any orphan that its children have left.
Result<> check_childless(int pid, int parent) {
  for (const int thread : FERRY_TRY(list_proc(parent, "task"))) {
    const auto children = read_proc(parent, fmt::format("task/{}/children", thread)).value_or("");
    for (const std::string_view word : words_of(children)) {
      const int child = static_cast<int>(leading_number(word));
      if (child == pid) continue;
      const std::string status = read_proc(child, "status").value_or("");
      return fail(
          "it has a child process ({}, pid {}); a wrapper script must start the program with exec",
          value_after(status, "Name"), child);
    }
  }
  return {};
}

}  // namespace

Result<> check_unattached(int pid) {
  const std::string status = FERRY_TRY(read_proc(pid, "status"));
  const std::string own = FERRY_TRY(read_proc(getpid(), "status"));
  if (value_after(status, "State").starts_with('Z')) return fail("its main thread has ended");
  for (const char* label : {"Seccomp", "Seccomp_filters"}) {
    if (value_after(status, label) != value_after(own, label))
      return fail("it has a seccomp filter");
  }
  if (value_after(status, "Uid") != value_after(own, "Uid"))
    return fail("it has changed its user id");
  FERRY_TRY(check_childless(pid, pid));
  return check_childless(pid, static_cast<int>(leading_number(value_after(status, "PPid"))));
}

Result<Attributes> capture_attributes(Tracee& tracee) {
  const std::string status = FERRY_TRY(read_proc(tracee.pid(), "status"));
  const std::string personality = FERRY_TRY(read_proc(tracee.pid(), "personality"));
  Attributes attributes{
      .file_mode_mask = static_cast<std::uint32_t>(leading_number(value_after(status, "Umask"), 8)),
      .personality = static_cast<std::uint32_t>(leading_number(personality, 16)),
      .no_new_privileges = value_after(status, "NoNewPrivs") == "1"};
  for (std::size_t resource = 0; resource < attributes.limits.size(); ++resource) {
    const rlimit limit = limit_of(tracee.pid(), resource);
    attributes.limits[resource] = {limit.rlim_cur, limit.rlim_max};
  }
  Calls calls(tracee);
  const Address permitted = calls.place(attributes.permitted_registers);
  calls.attempt(SYS_arch_prctl, get_permitted_registers, permitted);
  calls.attempt(SYS_prctl, PR_GET_THP_DISABLE);
  attributes.no_huge_pages = FERRY_TRY(calls.run()) == 1;
  calls.attempt(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED);
  attributes.uses_barriers = FERRY_TRY(calls.run()) == 0;
  attributes.permitted_registers = calls.fetch<std::uint64_t>(permitted);
  return attributes;
}

Result<> restore_attributes(Tracee& blank, const Attributes& attributes) {
  for (std::size_t resource = 0; resource < attributes.limits.size(); ++resource) {
    set_limit(blank.pid(), resource, {RLIM_INFINITY, RLIM_INFINITY});
  }
  Calls calls(blank);
  calls.add("set the umask", SYS_umask, attributes.file_mode_mask);
  calls.attempt(SYS_personality, attributes.personality);
  calls.attempt(SYS_prctl, PR_SET_THP_DISABLE, attributes.no_huge_pages);
  if (attributes.no_new_privileges)
    calls.add("forgo privileges", SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  if (attributes.uses_barriers) {
    calls.add("register for memory barriers", SYS_membarrier,
              MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED);
  }
  if ((attributes.permitted_registers >> amx_tiles & 1) != 0) {
    calls.add("get leave to use AMX", SYS_arch_prctl, request_registers, amx_tiles);
  }
  FERRY_TRY(calls.run());
  return {};
}

void restore_limits(int pid, const Attributes& attributes) {
  for (std::size_t resource = 0; resource < attributes.limits.size(); ++resource) {
    set_limit(pid, resource, attributes.limits[resource]);
  }
}

}  // namespace ferry::image
