#include "image/properties/property.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "image/proc.h"
#include "image/properties/prctl_settings.h"
#include "image/seccomp_filters.h"

namespace ferry::image {
namespace {

constexpr std::array namespace_kinds = {
    "cgroup", "ipc", "mnt", "net", "pid", "pid_for_children", "time_for_children", "user", "uts"};

constexpr const char* io_priority_name = "I/O priority";
// IOPRIO_WHO_PROCESS. Some releases of <linux/ioprio.h> are not valid C++.
constexpr int io_priority_of_thread = 1;

// A file in /proc/PID that holds one number. To set the number, it is written with the prefix.
struct ProcSetting {
  const char* name;
  const char* prefix;
};
constexpr std::array proc_settings = {ProcSetting{"oom_score_adj", ""},
                                      ProcSetting{"coredump_filter", "0x"}};

std::string on_one_line(std::string_view text) {
  return fmt::format("{}", fmt::join(words_of(text.substr(0, text.find('\0'))), " "));
}

// Sizes in kB count what is in use. The NS lines end in the id that the process itself sees.
Result<> add_status(Properties& properties, int thread) {
  const std::string status = FERRY_TRY(read_proc(thread, "status"));
  for (const std::string_view line : lines_of(status)) {
    if (line.ends_with(" kB")) continue;
    const std::string_view name = line.substr(0, line.find(':'));
    if (name.starts_with("Seccomp")) continue;
    const std::size_t start = name.starts_with("NS") ? line.rfind('\t') : name.size() + 1;
    properties.push_back({std::string(name), on_one_line(line.substr(start))});
  }
  properties.push_back({"Seccomp_filters", std::to_string(count_foreign_filters(thread, status))});
  return {};
}

Result<> add_namespaces(Properties& properties, int thread, int keeper_pid) {
  if (thread == keeper_pid) return {};
  const Fd own = FERRY_TRY(open_file(proc_path(thread, "ns"), O_PATH));
  const Fd keepers = FERRY_TRY(open_file(proc_path(keeper_pid, "ns"), O_PATH));
  for (const char* kind : namespace_kinds) {
    if (link_target_at(own.get(), kind) != link_target_at(keepers.get(), kind))
      properties.push_back({fmt::format("{} namespace", kind), "its own"});
  }
  return {};
}

void add_unshared(Properties& properties, int thread, int pid) {
  if (syscall(SYS_kcmp, thread, pid, KCMP_FILES, 0, 0) > 0)
    properties.push_back({"descriptor table", "a thread's own"});
  if (syscall(SYS_kcmp, thread, pid, KCMP_FS, 0, 0) > 0)
    properties.push_back({"working directory", "a thread's own"});
}

void add_priorities(Properties& properties, int thread) {
  properties.push_back({"scheduling policy", std::to_string(sched_getscheduler(thread))});
  properties.push_back({"nice value", std::to_string(getpriority(PRIO_PROCESS, thread))});
  const long io_priority = syscall(SYS_ioprio_get, io_priority_of_thread, thread);
  properties.push_back({io_priority_name, std::to_string(io_priority)});
}

void add_file(Properties& properties, std::string name, int thread, const char* file) {
  properties.push_back({std::move(name), on_one_line(read_proc(thread, file).value_or(""))});
}

void write_setting(int thread, const ProcSetting& setting, std::string_view value) {
  if (const auto file = open_file(proc_path(thread, setting.name), O_WRONLY))
    std::ignore = write_all(file->get(), as_bytes(fmt::format("{}{}", setting.prefix, value)));
}

}  // namespace

std::string_view value_of(const Properties& properties, std::string_view name) {
  const auto found = std::ranges::find(properties, name, &Property::name);
  return found == properties.end() ? std::string_view() : found->value;
}

Result<Properties> read_properties(int thread, int pid, int keeper_pid) {
  Properties properties;
  FERRY_TRY(add_namespaces(properties, thread, keeper_pid));
  properties.push_back({"root directory", FERRY_TRY(read_link(proc_path(thread, "root")))});
  FERRY_TRY(add_status(properties, thread));
  add_unshared(properties, thread, pid);
  add_priorities(properties, thread);
  add_file(properties, "security label", thread, "attr/current");
  add_file(properties, "personality", thread, "personality");
  for (const ProcSetting& setting : proc_settings)
    add_file(properties, setting.name, thread, setting.name);
  return properties;
}

// The keeper has every capability in its user namespace. Only root's programs keep them at exec.
Result<Properties> read_inherited_properties(int keeper_pid) {
  Properties properties = FERRY_TRY(read_properties(keeper_pid, keeper_pid, keeper_pid));
  if (geteuid() == 0) return properties;
  const std::string ambient(value_of(properties, "CapAmb"));
  for (auto& [name, value] : properties) {
    if (name == "CapPrm" || name == "CapEff") value = ambient;
  }
  return properties;
}

Result<Properties> capture_properties(Tracee& tracee, int thread, int keeper_pid) {
  Properties properties = FERRY_TRY(read_properties(thread, tracee.pid(), keeper_pid));
  std::ranges::move(FERRY_TRY(capture_prctl_settings(tracee, thread)),
                    std::back_inserter(properties));
  return properties;
}

Result<> restore_properties(Tracee& restore_target, int thread, const Properties& properties,
                            const Properties& inherited) {
  const auto is_own = [&](const char* name) {
    return value_of(properties, name) != value_of(inherited, name);
  };
  for (const ProcSetting& setting : proc_settings) {
    if (is_own(setting.name)) write_setting(thread, setting, value_of(properties, setting.name));
  }
  if (is_own(io_priority_name)) {
    syscall(SYS_ioprio_set, io_priority_of_thread, thread,
            leading_number(value_of(properties, io_priority_name)));
  }
  return restore_prctl_settings(restore_target, thread, properties);
}

}  // namespace ferry::image
