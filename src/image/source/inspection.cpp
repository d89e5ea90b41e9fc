#include "image/source/inspection.h"

#include <map>
#include <ranges>

#include "image/borrow.h"
#include "image/descriptors/events.h"
#include "image/descriptors/locks.h"
#include "image/descriptors/table.h"
#include "image/file_ids/guest_memory.h"
#include "image/files/nameless_sharing.h"
#include "image/files/names.h"
#include "image/files/noted.h"
#include "image/files/notes.h"
#include "image/lent_memfd.h"
#include "image/memory/guards.h"
#include "image/proc.h"
#include "image/source/ipc_objects.h"
#include "image/source/process_checks.h"

namespace ferry::image {
namespace {

// Leaves out programs and the system's own data, such as locales, which nearly every process maps.
std::vector<File> mapped_data_files(const Layout& layout, const FileList& list) {
  std::map<FileIndex, File> found;
  for (const Mapping& mapping : layout.mappings) {
    if (!mapping.file) continue;
    const File& file = list.files.at(*mapping.file);
    const bool can_be_opened = file.kind != FileKind::shared_memory &&
                               file.kind != FileKind::stand_in && file.path != lent_memfd_path;
    if (can_be_opened && !file.executed && !file.path.starts_with("/usr/"))
      found.emplace(*mapping.file, file);
  }
  const auto files = std::views::values(found);
  return {files.begin(), files.end()};
}

// A running process opens a directory to empty it, and may have removed it since.
void forget_removed(int pid, std::vector<HeldDirectory>& directories) {
  std::erase_if(directories, [&](const HeldDirectory& held) {
    struct stat status{};
    return !held.working && stat(seen_by(pid, held.file.path).c_str(), &status) != 0;
  });
}

bool has_installed_guards(int pid) {
  const Result<RemoteMemory> memory = RemoteMemory::open(pid);
  const std::optional<GuestMemory> guest = memory ? GuestMemory::find(*memory) : std::nullopt;
  return guest && guest->usage().has_installed_guards != 0;
}

// Memory that several processes share is sent for the first one that maps it.
void send_shared_memory_once(std::vector<InspectedProcess>& processes) {
  std::set<std::tuple<FileIndex, std::uint64_t, std::uint64_t>> sent;
  for (InspectedProcess& process : processes) {
    for (Mapping& mapping : process.resources.layout.mappings) {
      if (!mapping.file || mapping.contents != Contents::all_pages) continue;
      const bool is_new = sent.emplace(*mapping.file, mapping.offset, mapping.range.size).second;
      if (is_new || process.member.is_main) continue;
      mapping.contents = Contents::none;
      mapping.bytes_sent_whole = mapping.used_bytes = 0;
      mapping.may_have_holes = false;
    }
  }
}

class TreeInspector {
 public:
  TreeInspector(Process::State& rank, const TreeMembers& live, bool frozen)
      : rank_(rank),
        pid_(live.front().host_pid),
        frozen_(frozen),
        found_{.table = FileTable(pid_, rank.identity->scratch_path, rank.replacements)} {
    for (const TreeMember& member : live) found_.processes.push_back({member});
  }

  // All descriptors come before any mapping: an unlinked file can be read only through one.
  Result<Inspection> run(std::optional<std::string> main_smaps) && {
    main_smaps_ = std::move(main_smaps);
    inherited_ = FERRY_TRY(read_inherited_properties(rank_.kept->keeper_pid()));
    FERRY_TRY(for_each_process(&TreeInspector::list_its_descriptors));
    for (const NeighbourRank& neighbour : rank_.neighbours)
      FERRY_TRY(check_no_ipc_objects(neighbour, rank_.accepted));
    FERRY_TRY(for_each_process(&TreeInspector::add_descriptors));
    FERRY_TRY(for_each_process(&TreeInspector::add_mappings));
    FERRY_TRY(found_.table.check_nameless(rank_.accepted));
    FERRY_TRY(for_each_process(&TreeInspector::add_working_directory));
    send_shared_memory_once(found_.processes);
    FERRY_TRY(describe_files());
    if (frozen_) FERRY_TRY(for_each_process(&TreeInspector::check_locks));
    return std::move(found_);
  }

 private:
  Result<> for_each_process(Result<> (TreeInspector::*step)(InspectedProcess&)) {
    for (auto process = found_.processes.begin(); process != found_.processes.end();) {
      const auto look = [&] { return (this->*step)(*process); };
      if (frozen_) FERRY_TRY(process->member.explain(look()));
      const bool stays = frozen_ || FERRY_TRY(look_at_running(process->member, look));
      process = stays ? process + 1 : found_.processes.erase(process);
    }
    return {};
  }

  Result<> list_its_descriptors(InspectedProcess& process) {
    const int pid = process.member.host_pid;
    FERRY_TRY(check_process(rank_, pid, inherited_, rank_.accepted));
    pidfds_[pid] = FERRY_TRY(open_pidfd(pid));
    std::vector<FdInfo> seen = FERRY_TRY(
        list_descriptors(process.member, pidfds_[pid].get(), rank_.external_fds, frozen_));
    std::ranges::move(seen, std::back_inserter(seen_));
    return {};
  }

  Result<> add_descriptors(InspectedProcess& process) {
    const int pid = process.member.host_pid;
    std::vector<Descriptor>& descriptors = process.resources.descriptors;
    descriptors =
        FERRY_TRY(inspect_descriptors(pid, seen_, rank_.external_fds, found_.table, frozen_));
    std::ranges::copy_if(descriptors, std::back_inserter(locking_),
                         [](const Descriptor& each) { return !each.locks.empty(); });
    return check_watches(pidfds_[pid].get(), descriptors, rank_.accepted);
  }

  Result<> add_mappings(InspectedProcess& process) {
    const int pid = process.member.host_pid;
    const bool is_main = process.member.is_main;
    const std::string smaps =
        is_main && main_smaps_ ? std::move(*main_smaps_) : FERRY_TRY(read_proc(pid, "smaps"));
    process.resources.layout =
        FERRY_TRY(inspect_mappings(pid, smaps, found_.table, rank_.accepted, frozen_ && is_main));
    return find_guards(pid, process.resources.layout, has_installed_guards(pid), rank_.accepted);
  }

  Result<> add_working_directory(InspectedProcess& process) {
    const std::string link = proc_path(process.member.host_pid, "cwd");
    std::string& path = process.resources.working_directory;
    path = FERRY_TRY(read_name(pid_, link));
    if (is_unlinked(path)) return fail("its working directory has been removed");
    return found_.table.add_directory(path, link, true, false);
  }

  Result<> check_locks(InspectedProcess& process) {
    return check_no_lock_through_mapping(process.member.host_pid,
                                         mapped_data_files(process.resources.layout, found_.files),
                                         locking_);
  }

  Result<> describe_files() {
    FileTable& table = found_.table;
    FileList& list = found_.files;
    FERRY_TRY(table.check_separable(rank_.accepted));
    FERRY_TRY(list_notes(pid_));
    list = {.boot_id = boot_id()};
    list.files = FERRY_TRY(table.describe());
    if (!frozen_) rank_.nameless_mappings.clear();
    FERRY_TRY(check_nameless_mappings(pid_, list.files, rank_.nameless_mappings, rank_.accepted));
    list.held_directories = table.directories();
    if (!frozen_) forget_removed(pid_, list.held_directories);
    list.owners = owners_of(pid_, list);
    std::set<std::string> served = noted_paths(pid_, {served_note_suffix});
    for (const HeldDirectory& held : list.held_directories) {
      if (held.working && held.file.networked) served.insert(held.file.path);
    }
    for (const std::string& path : served) list.served.push_back(describe_served(pid_, path));
    return {};
  }

  Process::State& rank_;
  int pid_;  // of the main process; all see the same files
  bool frozen_;
  Inspection found_;
  std::optional<std::string> main_smaps_;
  Properties inherited_;
  std::map<int, Fd> pidfds_;
  std::vector<FdInfo> seen_;
  std::vector<Descriptor> locking_;  // those of all processes that have locks
};

}  // namespace

Result<Inspection> inspect_tree(Process::State& rank, const TreeMembers& members, bool frozen,
                                std::optional<std::string> smaps) {
  Inspection found =
      FERRY_TRY(TreeInspector(rank, live_members(members), frozen).run(std::move(smaps)));
  FERRY_TRY(check_shape(members));
  if (frozen) FERRY_TRY(check_separate(members));
  return found;
}

}  // namespace ferry::image
