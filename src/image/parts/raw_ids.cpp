#include "image/parts/raw_ids.h"

#include <elf.h>

#include "image/proc.h"

namespace ferry::image {
namespace {

// The loader has no base either if it is itself the command, but it then maps the library.
bool runs_static_program(int pid) {
  const bool is_within_exec = read_auxiliary_value(pid, AT_ENTRY).value_or(0) == 0;
  if (is_within_exec || read_auxiliary_value(pid, AT_BASE).value_or(1) != 0) return false;
  const std::string maps = read_proc(pid, "maps").value_or("");
  return !maps.empty() && maps.find("/libferry.so") == maps.npos;
}

}  // namespace

Result<> refuse_other_ids(std::string_view program, const AcceptedLosses& accepted) {
  Result<> checked = accepted.check(
      Loss::file_attributes,
      "it runs {}, which counts as a static program, and would find other inode numbers in the "
      "local files that travel",
      program);
  if (!checked) checked.error().transient = true;
  return checked;
}

Result<> forecast_raw_ids(int keeper_pid, const AcceptedLosses& accepted) {
  if (accepted.has(Loss::file_attributes)) return {};
  for (const int pid : with_descendants(keeper_pid)) {
    if (pid == keeper_pid || !runs_static_program(pid)) continue;
    // A child of the keeper has its program until the exec.
    const Result<std::string> program = read_link(proc_path(pid, "exe"));
    if (program && program != read_link(proc_path(keeper_pid, "exe")))
      return refuse_other_ids(*program, accepted);
  }
  return {};
}

}  // namespace ferry::image
