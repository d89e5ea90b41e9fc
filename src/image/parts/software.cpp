// A rank keeps every byte of its programs and libraries. The source offers them by their digests,
// and the destination asks for those that it has neither installed nor got for another rank.
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/utsname.h>

#include <algorithm>
#include <set>

#include "image/arriving_rank.h"
#include "image/leaving_rank.h"
#include "image/loader_hook/hook.h"
#include "image/parts/file_forecast.h"
#include "image/parts/list.h"
#include "image/path_text.h"
#include "image/proc.h"
#include "image/software/c_library.h"
#include "image/software/known_versions.h"
#include "image/software/library_ids.h"

namespace ferry::image {
namespace {

using SoftwareFiles = std::vector<SoftwareFile>;

struct SoftwareNeeds {
  std::string boot_id;
  std::string kernel;
  SoftwareFiles files;
};

struct Offer {
  SoftwareFiles files;
  std::optional<SoftwareFile> libc;  // set if they are all the files of that C library
};

// Indexes in the offer. The contents of the wanted files follow.
struct Answer {
  std::vector<std::uint32_t> differing;
  std::vector<std::uint32_t> wanted;
};

// The C library of one process.
struct Linkage {
  std::int32_t pid = 0;  // as the rank sees it
  SoftwareFile libc;
  SoftwareFile loader;
  Range loader_code;
};

struct SoftwareImage {
  std::vector<std::pair<FileIndex, SoftwareFile>> differing;
  std::vector<Linkage> redirected;
};

void claim(File& listed, const SoftwareFile& version) {
  listed.kind = FileKind::claimed;
  listed.claim = {std::string(software_part_name), encode(version)};
}

std::string kernel_release() {
  utsname names{};
  uname(&names);
  return names.release;
}

class SoftwareSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Claim> claim_mapping(const Inspection&, const TreeMember& member,
                              const SmapsEntry& entry) override {
    if (const auto version = failed_disks_.version_of(member.host_pid, entry))
      return Claim::take(encode(*version));
    if (!entry.name.starts_with("/memfd:")) return {};
    const SoftwareCopy* const copy = carried().with_inode({entry.device, entry.inode});
    return copy != nullptr ? Claim::take(encode(copy->file)) : Claim();
  }

  // A copy that the rank has open keeps its entry in the table, and so its offsets and its id.
  Result<> inspect(Inspection& found) override {
    failed_disks_ = {};
    for (File& file : found.table.files()) {
      if (file.kind != FileKind::memfd) continue;
      if (const auto* const copy = carried().with_inode({file.device, file.stamp.inode}))
        claim(file, copy->file);
    }
    return {};
  }

  // What may come with the local files is left to the freeze.
  Result<Needs> needs(const Inspection& found) override {
    const auto& local = rank().local_files;
    offered_.clear();
    differing_.clear();
    sent_c_libraries_.clear();
    FERRY_TRY(capture(found));
    CarryForecast forecast(found.main_pid());
    std::erase_if(used_, [&](const auto& each) {
      const File& file = found.files.files[each.first];
      return local && file.kind == FileKind::named && !is_in_c_library_directory(file) &&
             forecast.may_be_carried(file) && !local->is_same_everywhere(file.path);
    });
    const SoftwareFiles files = not_yet_offered();
    offered_.insert(files.begin(), files.end());
    return Needs{encode(SoftwareNeeds{boot_id(), kernel_release(), files})};
  }

  // Without this call, the destination has all the files that needs() has listed.
  Result<> send_first(Streams streams) override {
    offered_.clear();
    return offer_all(*streams.front());
  }

  Result<> capture(const Inspection& found) override {
    used_.clear();
    linkages_.clear();
    for (FileIndex index = 0; index < found.files.files.size(); ++index) {
      const File& file = found.files.files[index];
      if (is_software(file)) used_[index] = FERRY_TRY(version_of(found.main_pid(), file));
    }
    for (const InspectedProcess& process : found.processes) add_linkage(process);
    return {};
  }

  // The rank may have loaded more since needs().
  Result<Bytes> save(Streams streams, TreeImage&) override {
    const auto& local = rank().local_files;
    const std::vector<File>& listed = rank().image->files.files;
    std::erase_if(used_, [&](const auto& each) {
      const File& file = listed[each.first];
      return local && file.kind == FileKind::named && local->carries(file.path);
    });
    FERRY_TRY(offer_all(*streams.front()));
    SoftwareImage image;
    for (const auto& [index, file] : used_) {
      if (differing_.contains(file)) image.differing.emplace_back(index, file);
    }
    for (const Linkage& linkage : linkages_) {
      if (sent_c_libraries_.contains(linkage.libc.digest)) image.redirected.push_back(linkage);
    }
    return encode(image);
  }

 private:
  static bool is_in_c_library_directory(const auto& file) {
    return file.path.starts_with(c_library_directory_prefix);
  }

  const CarriedSoftware& carried() const { return rank().process.software; }
  int keeper_pid() const { return rank().process.kept->keeper_pid(); }

  // A static program has none. Neither has a process whose C library was upgraded under it, since
  // the other files of its version are gone. dlmopen may have loaded a second libc.so.6.
  void add_linkage(const InspectedProcess& process) {
    Linkage linkage{process.member.node.pid};
    for (const Mapping& mapping : process.resources.layout.mappings) {
      const auto used = mapping.file ? used_.find(*mapping.file) : used_.end();
      if (used == used_.end() || (mapping.protection & PROT_EXEC) == 0) continue;
      const SoftwareFile& file = used->second;
      if (is_c_library(file.path) && !is_in_c_library_directory(file)) linkage.libc = file;
      if (!is_dynamic_loader(file.path)) continue;
      linkage.loader = file;
      linkage.loader_code = mapping.range;
    }
    if (!linkage.libc.path.empty()) linkages_.push_back(std::move(linkage));
  }

  SoftwareFiles not_yet_offered() const {
    SoftwareFiles files;
    for (const auto& [index, file] : used_) {
      if (!offered_.contains(file)) files.push_back(file);
    }
    return files;
  }

  Result<SoftwareFiles> members_of(const SoftwareFile& libc) const {
    const auto known = carried().c_libraries.find(libc.digest);
    if (known != carried().c_libraries.end()) return known->second;
    SoftwareFiles members;
    for (const std::string& path : list_c_library(keeper_pid(), libc.path))
      members.push_back(FERRY_TRY(read_software_file(keeper_pid(), path)));
    if (is_installed_for(keeper_pid(), libc)) return members;
    return fail_transient("{} was replaced during the move", libc.path);
  }

  Result<> offer_all(Stream& stream) {
    FERRY_TRY(offer(stream, {not_yet_offered()}));
    for (const Linkage& linkage : linkages_) {
      const bool differs = differing_.contains(linkage.libc) || differing_.contains(linkage.loader);
      if (!differs || !sent_c_libraries_.insert(linkage.libc.digest).second) continue;
      const Offer c_library{FERRY_TRY(members_of(linkage.libc)), linkage.libc};
      FERRY_TRY(offer(stream, c_library));
    }
    return {};
  }

  Result<> offer(Stream& stream, const Offer& offer) {
    if (offer.files.empty()) return {};
    FERRY_TRY(send_section(stream, software_part_name, offer));
    const auto answer = FERRY_TRY(receive_message<Answer>(stream));
    const auto offered_at = [&](std::uint32_t index) -> Result<SoftwareFile> {
      if (index < offer.files.size()) return offer.files[index];
      return fail("the destination names a library that was not offered");
    };
    offered_.insert(offer.files.begin(), offer.files.end());
    for (const std::uint32_t index : answer.differing)
      differing_.insert(FERRY_TRY(offered_at(index)));
    for (const std::uint32_t index : answer.wanted) {
      const SoftwareFile file = FERRY_TRY(offered_at(index));
      const Result<Fd> source = carried().open(keeper_pid(), file, O_RDONLY | O_NONBLOCK);
      if (!source && source.error().error_number == EIO) {
        return fail(
            "the destination lacks this version of {}, and the disk that has it here has failed; "
            "install it there",
            file.path);
      }
      if (!source) return tl::unexpected(source.error());
      FERRY_TRY(send_copy(stream, *source, file));
    }
    return {};
  }

  FailedDisks failed_disks_;

  // As of the last inspection.
  std::map<FileIndex, SoftwareFile> used_;
  std::vector<Linkage> linkages_;

  // What this move's destination has heard of, and has said that it has not installed.
  std::set<SoftwareFile> offered_;
  std::set<SoftwareFile> differing_;
  std::set<std::uint64_t> sent_c_libraries_;
};

class SoftwareDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> fit(ByteView section) override {
    const auto needs = FERRY_TRY(decode<SoftwareNeeds>(section));
    turn_ = turn_to_ask(needs.boot_id);
    if (needs.kernel != kernel_release()) {
      rank().process->warnings.insert(
          fmt::format("its kernel changes from {} to {}", needs.kernel, kernel_release()));
    }
    for (const SoftwareFile& file : needs.files) {
      if (!is_installed_for(keeper_pid(), file)) report_difference(file);
    }
    return {};
  }

  // It keeps all files of a C library, since its own equal ones may be upgraded before the rank
  // moves on.
  Result<> receive_ahead(ByteView section, Streams streams) override {
    const auto offer = FERRY_TRY(decode<Offer>(section));
    const std::scoped_lock turn(*turn_);
    Answer answer;
    for (std::uint32_t index = 0; index < offer.files.size(); ++index) {
      const SoftwareFile& file = offer.files[index];
      const bool differs = !is_installed_for(keeper_pid(), file);
      if (differs) answer.differing.push_back(index);
      if ((differs || offer.libc) && !share_copy(file)) answer.wanted.push_back(index);
    }
    FERRY_TRY(check_room(offer, answer));
    FERRY_TRY(send_message(*streams.front(), answer));
    for (const std::uint32_t index : answer.wanted) {
      SoftwareCopyPtr copy = FERRY_TRY(receive_copy(*streams.front(), offer.files[index]));
      carried().copies[offer.files[index]] = std::move(copy);
    }
    if (!offer.libc) return {};
    carried().c_libraries[offer.libc->digest] = offer.files;
    return install_c_library(keeper_pid(), *offer.libc, carried());
  }

  Result<> load(ByteView section) override {
    image_ = FERRY_TRY(decode<SoftwareImage>(section));
    std::vector<File>& listed = rank().image.files.files;
    for (const auto& [index, file] : image_.differing) {
      if (index >= listed.size()) return fail("the image refers to a file that it does not list");
      claim(listed[index], file);
      report_difference(file);
    }
    return {};
  }

  Result<Fd> open(ByteView state, int flags) override {
    return carried().open(keeper_pid(), FERRY_TRY(decode<SoftwareFile>(state)), flags);
  }

  Result<> restore() override {
    for (const Linkage& linkage : image_.redirected) {
      const RemoteMemory* const memory = FERRY_TRY(memory_of(linkage));
      FERRY_TRY(redirect_loader(*memory, linkage.loader_code, linkage.libc.digest));
    }
    for (const Image& each : rank().image.processes) {
      const RemoteMemory& memory = rank().tree.process(each).memory();
      library_ids_[each.pid] = FERRY_TRY(
          ids_for_carried_libraries(memory, each.resources.layout.mappings, rank().image.files));
    }
    return {};
  }

  // Each copy was compared with its digest when it was sealed.
  Result<> verify() override {
    for (const Linkage& linkage : image_.redirected) {
      const RemoteMemory* const memory = FERRY_TRY(memory_of(linkage));
      if (FERRY_TRY(redirection_of(*memory)) != linkage.libc.digest)
        return fail("its process {} would load parts of another C library", linkage.pid);
    }
    return {};
  }

  // Only now, since the part for file ids rewrites the loader's ids in restore().
  Result<> seal() override {
    for (const Image& each : rank().image.processes) {
      for (const auto& [place, id] : library_ids_[each.pid])
        FERRY_TRY(rank().tree.process(each).memory().store(place, id));
    }
    return {};
  }

 private:
  CarriedSoftware& carried() const { return rank().process->software; }
  int keeper_pid() const { return rank().process->kept->keeper_pid(); }

  bool share_copy(const SoftwareFile& file) {
    const SoftwareCopyPtr copy = find_copy(file);
    if (copy) carried().copies[file] = copy;
    return copy != nullptr;
  }

  // Each rank has its own files of a C library, which its loader can open by a path.
  Result<> check_room(const Offer& offer, const Answer& answer) const {
    std::uint64_t bytes = 0;
    for (const std::uint32_t index : answer.wanted) bytes += offer.files[index].size;
    for (const std::uint32_t index : answer.differing)
      bytes += offer.libc ? offer.files[index].size : 0;
    const FreeMemory& free_memory = rank().host.free_memory;
    const std::uint64_t free = bytes > 0 && free_memory ? free_memory() : bytes;
    if (bytes <= free) return {};
    return fail("too little memory: its programs and libraries need {} MiB, and {} MiB are free",
                bytes / mebibyte, free / mebibyte);
  }

  Result<const RemoteMemory*> memory_of(const Linkage& linkage) const {
    const std::vector<Image>& processes = rank().image.processes;
    const auto process = std::ranges::find(processes, linkage.pid, &Image::pid);
    if (process == processes.end()) return fail("the image refers to a process that it lacks");
    return &rank().tree.process(*process).memory();
  }

  // One warning names them all.
  void report_difference(const SoftwareFile& file) {
    std::set<std::string>& warnings = rank().process->warnings;
    rank().lacks_software = true;
    warnings.erase(describe_differences());
    differing_names_.insert(last_name_of(file.path));
    warnings.insert(describe_differences());
  }

  std::string describe_differences() const {
    constexpr std::ptrdiff_t names_max = 12;
    const std::ptrdiff_t named = std::min(names_max, std::ssize(differing_names_));
    const std::ptrdiff_t others = std::ssize(differing_names_) - named;
    const auto first = differing_names_.begin();
    return fmt::format("the destination has other software, so it keeps its own {}{}",
                       fmt::join(first, std::next(first, named), ", "),
                       others > 0 ? fmt::format(" and {} more files", others) : "");
  }

  std::shared_ptr<std::mutex> turn_;  // from fit() on
  SoftwareImage image_;
  std::map<std::int32_t, LibraryIds> library_ids_;  // by pid
  std::set<std::string> differing_names_;
};

}  // namespace

StatePart software_part() {
  return make_part<SoftwareSource, SoftwareDestination>(software_part_name);
}

}  // namespace ferry::image
