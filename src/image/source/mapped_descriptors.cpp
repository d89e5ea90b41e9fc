#include "image/source/mapped_descriptors.h"

#include <sys/mman.h>

#include "image/descriptors/locks.h"
#include "image/memory/vm_flags.h"

namespace ferry::image {
namespace {

using DescriptorId = std::pair<std::int32_t, std::int32_t>;  // the pid and the number

// A process's descriptor, with the first in the tree that has the same open file.
struct Candidate {
  std::int32_t number = 0;
  DescriptorId first;
};

// Only such a mapping joins a new one, and loses nothing if it is made again.
bool is_plain(const Mapping& mapping, const Layout& layout, const File& file) {
  const auto has = [&](std::string_view flag) { return has_flag(mapping.vm_flags, flag); };
  return (file.kind == FileKind::named || file.kind == FileKind::scratch ||
          file.kind == FileKind::unlinked) &&
         mapping.contents == Contents::none && mapping.numa_policy.mode == 0 &&
         !layout.locks_future_mappings && mapping.guards.empty() &&
         has("ac") == (has("wr") && !has("ms")) &&
         std::ranges::none_of(std::array{"lo", "lf", "sl", "de", "ht", "gu", "mg", "uw"}, has);
}

// Puts a page of the mapping beside the following page from the descriptor. mremap refuses to span
// two mappings with EFAULT, and finds no room to grow one. Nothing if even two pages from the
// descriptor stay apart, as on some file systems.
Result<std::optional<bool>> is_made_from(Tracee& tracee, const Mapping& mapping, int number) {
  Calls calls(tracee);
  calls.add("map memory", SYS_mmap, 0, 3 * page_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1,
            0);
  const Address place = FERRY_TRY(calls.run());
  for (const std::uint64_t offset : {std::uint64_t{0}, page_bytes}) {
    calls.attempt(SYS_mmap, place + offset, page_bytes, mapping.protection,
                  mapping.flags | MAP_FIXED, number, mapping.offset + offset);
  }
  calls.attempt(SYS_mremap, place, 2 * page_bytes, 3 * page_bytes, 0);
  const bool is_shared = (mapping.flags & MAP_SHARED) != 0;
  calls.attempt(SYS_mremap, mapping.range.start, is_shared ? 0 : page_bytes, page_bytes,
                MREMAP_MAYMOVE | MREMAP_FIXED | (is_shared ? 0 : MREMAP_DONTUNMAP), place);
  for (const int advice : mapping.advice)
    calls.attempt(SYS_madvise, place + page_bytes, page_bytes, advice);
  calls.attempt(SYS_mremap, place, 2 * page_bytes, 3 * page_bytes, 0);
  calls.add("unmap memory", SYS_munmap, place, 3 * page_bytes);
  FERRY_TRY(calls.run());
  if (calls.result(0) == -EACCES || calls.result(0) == -EBADF) return false;
  if (calls.result(1) < 0 || calls.result(2) != -ENOMEM || calls.result(3) < 0) return std::nullopt;
  return calls.result(4 + mapping.advice.size()) == -ENOMEM;
}

class Finder {
 public:
  Finder(const TreeImage& image, const AcceptedLosses& accepted)
      : files_(image.files.files), accepted_(accepted) {
    for (const Image& process : image.processes) {
      for (const Descriptor& descriptor : process.resources.descriptors) {
        if (!std::holds_alternative<OpenFile>(descriptor.target)) continue;
        open_files_[{process.pid, descriptor.number}] = &descriptor;
        if (!descriptor.locks.empty()) locking_.emplace(process.pid, descriptor.number);
      }
    }
  }

  Result<> find_all(Tracee& tracee, Image& process) const {
    std::map<FileIndex, std::vector<Candidate>> candidates = candidates_of(process);
    Layout& layout = process.resources.layout;
    for (Mapping& mapping : layout.mappings) {
      if (!mapping.file) continue;
      std::set<DescriptorId> in_doubt = locking_;
      if (is_plain(mapping, layout, files_.at(*mapping.file)))
        FERRY_TRY(find(tracee, mapping, candidates[*mapping.file], in_doubt));
      for (const DescriptorId& id : in_doubt)
        FERRY_TRY(check_no_lock_on_mapped_file(*mapping.file, *open_files_.at(id), accepted_));
    }
    return {};
  }

 private:
  std::map<FileIndex, std::vector<Candidate>> candidates_of(const Image& process) const {
    std::map<FileIndex, std::vector<Candidate>> candidates;
    for (const Descriptor& descriptor : process.resources.descriptors) {
      DescriptorId first{process.pid, descriptor.number};
      if (const auto* shared = std::get_if<SharedDescriptor>(&descriptor.target))
        first = {shared->pid, shared->number};
      if (const auto open = open_files_.find(first); open != open_files_.end())
        candidates[std::get<OpenFile>(open->second->target).file].push_back(
            {descriptor.number, first});
    }
    return candidates;
  }

  static Result<> find(Tracee& tracee, Mapping& mapping, const std::vector<Candidate>& candidates,
                       std::set<DescriptorId>& in_doubt) {
    for (const auto& [number, first] : candidates) {
      const std::optional<bool> answer = FERRY_TRY(is_made_from(tracee, mapping, number));
      if (answer) in_doubt.erase(first);
      if (answer != true) continue;
      mapping.descriptor = number;
      in_doubt.clear();
      break;
    }
    return {};
  }

  const std::vector<File>& files_;
  const AcceptedLosses& accepted_;
  std::map<DescriptorId, const Descriptor*> open_files_;
  std::set<DescriptorId> locking_;
};

}  // namespace

Result<> find_mapped_descriptors(FrozenTree& tree, TreeImage& image,
                                 const AcceptedLosses& accepted) {
  const Finder finder(image, accepted);
  for (Image& process : image.processes)
    FERRY_TRY(finder.find_all(tree.process(process).tracee(), process));
  return {};
}

}  // namespace ferry::image
