// The files and directories that a rank has open or mapped, and its scratch directory.
#include <fcntl.h>
#include <unistd.h>

#include "base/log.h"
#include "base/refusal.h"
#include "image/arriving_rank.h"
#include "image/files/client_cache.h"
#include "image/files/nameless.h"
#include "image/files/nameless_sharing.h"
#include "image/files/names.h"
#include "image/files/noted.h"
#include "image/files/notes.h"
#include "image/files/old_pages.h"
#include "image/files/sharers.h"
#include "image/files/sync.h"
#include "image/files/written_file_systems.h"
#include "image/leaving_rank.h"
#include "image/parts/file_forecast.h"
#include "image/parts/list.h"
#include "image/parts/passing_state.h"
#include "image/proc.h"
#include "image/source/listing_watch.h"

namespace ferry::image {
namespace {

// A running process opens a directory to empty it, and may have removed it since.
void forget_removed(int pid, std::vector<HeldDirectory>& directories) {
  std::erase_if(directories, [&](const HeldDirectory& held) {
    struct stat status{};
    return !held.working && stat(seen_by(pid, held.file.path).c_str(), &status) != 0;
  });
}

// Only ferry's library shows a process the inode numbers that its files had before the move.
Result<> check_ids_are_kept(const TreeImage& image, const AcceptedLosses& accepted) {
  for (const Image& process : image.processes) {
    if (process.known_files) continue;
    for (const Descriptor& descriptor : process.resources.descriptors) {
      const auto* open = std::get_if<OpenFile>(&descriptor.target);
      if (open == nullptr || !image.files.files.at(open->file).carried) continue;
      Result<> checked = accepted.check(
          Loss::file_attributes,
          "its process {} runs without ferry's library, as a static program does, and has {} open, "
          "whose inode number would change",
          process.pid, image.files.files[open->file].path);
      if (checked) continue;
      checked.error().transient = true;
      return checked;
    }
  }
  return {};
}

// For the open files that have lost their names, and have a further hard link.
void find_other_names(std::vector<File>& files, const GroupFiles& group) {
  for (File& file : files) {
    if (file.kind != FileKind::named || !is_unlinked(file.path)) continue;
    const FileId id{file.device, file.stamp.inode};
    const auto copy = std::ranges::find(group.copied, id, &local::CopiedFile::source);
    if (copy == group.copied.end()) continue;
    file.path = copy->path;
    file.carried = true;
  }
}

class FilesSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  // The parts above have put their files into the table.
  Result<> inspect(Inspection& found) override {
    FERRY_TRY(found.table.check_nameless(found.accepted));
    FERRY_TRY(
        found.for_each([&](InspectedProcess& each) { return add_working_directory(found, each); }));
    if (found.purpose == Purpose::glance) return {};
    FERRY_TRY(found.table.check_separable(*found.host, found.accepted, is_stopped(found)));
    if (!found.is_for_status()) return describe(found);
    found.files.files = found.table.files();
    FERRY_TRY(
        check_nameless_mappings(found.main_pid(), found.files.files, nameless_, found.accepted));
    return check_shared_mappings(found, rank().process.identity->started);
  }

  // The scratch directory is measured at once, before the processes make more files.
  Result<Needs> needs(const Inspection& found) override {
    const int pid = found.main_pid();
    const auto& local = rank().local_files;
    FileNeeds wanted{found.files, measure_scratch(pid, rank().process.identity->scratch_path)};
    CarryForecast forecast(pid);
    for (File& file : wanted.list.files) {
      file.carried = file.kind == FileKind::named && forecast.may_be_carried(file) &&
                     !(local && local->is_same_everywhere(file.path));
    }
    for (HeldDirectory& held : wanted.list.held_directories)
      held.file.carried = forecast.may_be_carried(held.file);
    FERRY_TRY(sync_file_systems_of(found.files));
    listings_.observe(rank().host_pids(), wanted.list.held_directories);
    return Needs{encode(wanted)};
  }

  // What the rank has written during a pre-copy is synced ahead too, so that the freeze is short.
  Result<> send_ahead(Streams, PrecopyProgress& precopy, Checkpointer::Tracking) override {
    return precopy.started ? sync_file_systems(file_systems_) : Result<>();
  }

  // If the listing of a directory does not end in time, the destination decides whether it can go
  // on there.
  Result<bool> may_stop_here() override {
    const bool is_listing = listings_.is_in_passing_listing(rank().freezer.tree().host_pids());
    if (is_listing && !listing_.is_awaited())
      log_info("pid {}: waiting for the end of a listing", rank().process.kept->pid());
    return listing_.may_stop(is_listing);
  }

  Result<> capture(const Inspection& found) override {
    rank().image->files = found.files;
    return {};
  }

  Result<Bytes> save(Streams, TreeImage&) override {
    FileList& list = rank().image->files;
    FERRY_TRY(sync_file_systems_of(list));
    FERRY_TRY(rank().files->sync(rank().process.write_errors, rank().process.accepted));
    if (rank().local_files) FERRY_TRY(mark_carried(list.files));
    return encode(list);
  }

  // After the scratch directory the destination says which files' contents it needs.
  Result<> send(Streams streams) override {
    Stream& stream = *streams.front();
    FERRY_TRY(send_scratch(stream, rank().process.kept->pid(),
                           rank().process.identity->scratch_path, rank().process.accepted));
    request_ = FERRY_TRY(receive_message<FileRequest>(stream));
    return rank().files->send(stream, request_.wanted, rank().process.accepted);
  }

  Result<> confirm() override { return rank().files->check_unchanged(request_); }

 private:
  Result<> add_working_directory(Inspection& found, InspectedProcess& process) {
    const std::string link = proc_path(process.member.host_pid, "cwd");
    std::string& path = process.resources.working_directory;
    path = FERRY_TRY(read_name(found.main_pid(), link));
    if (is_unlinked(path) && inode_at(seen_by(found.main_pid(), path)))
      return fail("its working directory {} is named like a removed one", path);
    if (is_unlinked(path)) return add_parent_of_removed(found, parent_of(path), link);
    return found.is_for_status() ? Result<>() : found.table.add_directory(path, link, true, false);
  }

  // A removed directory stays empty, and only ".." leads out of it.
  Result<> add_parent_of_removed(Inspection& found, const std::string& parent,
                                 const std::string& link) {
    const std::string above = link + "/..";
    if (rank().may_be_on_file_server(parent) || !inode_at(above) ||
        inode_at(above) != inode_at(seen_by(found.main_pid(), parent)))
      return fail("its working directory has been removed, on a file server or with its parent");
    if (found.is_for_status()) return {};
    return found.table.add_directory(parent, above, true, false);
  }

  Result<> describe(Inspection& found) {
    const int pid = found.main_pid();
    FileList& list = found.files;
    FERRY_TRY(list_notes(pid));
    list = {.boot_id = boot_id()};
    list.files = FERRY_TRY(found.table.describe());
    if (!found.is_frozen()) nameless_.clear();
    FERRY_TRY(check_nameless_mappings(pid, list.files, nameless_, found.accepted));
    list.held_directories = found.table.directories();
    if (!found.is_frozen()) forget_removed(pid, list.held_directories);
    list.owners = owners_of(pid, list);
    std::set<std::string> served = noted_paths(pid, {served_note_suffix});
    for (const HeldDirectory& held : list.held_directories) {
      if (held.working && held.file.networked) served.insert(held.file.path);
    }
    for (const std::string& path : served) list.served.push_back(describe_served(pid, path));
    return {};
  }

  Result<> sync_file_systems_of(const FileList& list) {
    file_systems_ = FERRY_TRY(written_file_systems(rank().process.kept->pid(), list));
    return sync_file_systems(file_systems_);
  }

  Result<> mark_carried(std::vector<File>& files) {
    const Process::State& process = rank().process;
    std::vector<File> carried;
    for (File& file : files) {
      file.carried = file.kind == FileKind::named && rank().local_files->carries(file.path);
      if (file.carried) carried.push_back(file);
    }
    FERRY_TRY(check_ids_are_kept(*rank().image, process.accepted));
    return check_unshared(rank().main_pid, carried, Travel::in_copy, *process.host_survey(),
                          process.accepted, true);
  }

  std::set<Inode> nameless_;            // see check_nameless_mappings()
  std::set<std::string> file_systems_;  // that the rank has written, as of the last inspection
  ListingWatch listings_;
  PassingState listing_;
  FileRequest request_;
};

class FilesDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  // Books room for the files without a name and for the scratch directory. What may come with the
  // local files is left to the freeze.
  Result<> fit(ByteView section) override {
    const auto wanted = FERRY_TRY(decode<FileNeeds>(section));
    revalidate_paths(wanted.list);
    Result<SpaceNeeds> needs =
        check_files(wanted, *rank().process, rank().mount_local_copy != nullptr);
    if (!needs) needs.error().kind = ErrorKind::stale_listing;
    space_ = FERRY_TRY(needs.and_then([](SpaceNeeds& room) { return room.book(); }));
    rank().file_memory_bytes += space_.memory_bytes;
    const auto open_claimed = [this](const Section& claim, int flags) -> Result<Fd> {
      return FERRY_TRY(rank().part_named(claim.part))->open(claim.bytes, flags);
    };
    rank().files.emplace(*rank().process, rank().host.free_memory, open_claimed);
    return {};
  }

  Result<> load(ByteView section) override {
    rank().image.files = FERRY_TRY(decode<FileList>(section));
    return {};
  }

  Result<> receive(Streams streams) override {
    FileList& list = rank().image.files;
    const Process::State& process = *rank().process;
    find_other_names(list.files, rank().group);
    revalidate_paths(list);
    FERRY_TRY(rank().files->receive(*streams.front(), list));
    for (const Image& each : rank().image.processes) {
      const std::string& working = each.resources.working_directory;
      if (is_unlinked(working)) FERRY_TRY(rank().files->add_removed_directory(working));
    }
    FERRY_TRY(check_no_old_pages(process.kept->pid(), list.files, process.identity->started,
                                 process.accepted));
    space_.promises.clear();
    return {};
  }

  // receive() has compared each file. The parts that use them check that they have got those very
  // files, and publish() that their names still lead to them.
  Result<> verify() override { return {}; }

  Result<> seal() override { return rank().files->restrict_access(); }
  Result<> publish() override { return rank().files->check_names(); }
  void keep() override { rank().files.reset(); }

 private:
  SpaceBooking space_;
};

}  // namespace

StatePart files_part() {
  return make_part<FilesSource, FilesDestination>("files");
}

}  // namespace ferry::image
