#include "image/local/early_list.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/files/file.h"
#include "image/local/guarded.h"
#include "image/local/paths.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

constexpr std::string_view early_kind = "early";
constexpr std::string_view early_draft_kind = "draft";

// No file has these digests.
Version ledger_line_of(Ahead what) {
  return {.state_digest = what == Ahead::copies ? 0U : 1U};
}

// As release 0.4 has written it.
struct ListOfRelease4 {
  struct Copy {
    std::string path;
    bool is_new = false;
    std::optional<FileState> present;
    std::optional<FileState> next;
  };
  std::uint32_t generation = 0;
  std::vector<Copy> copies;
};

EarlyList decode_early_list(ByteView bytes) {
  if (Result<EarlyList> list = decode<EarlyList>(bytes)) return std::move(*list);
  const auto old = decode<ListOfRelease4>(bytes).value_or(ListOfRelease4());
  EarlyList list{old.generation};
  for (const auto& [path, is_new, present, next] : old.copies)
    list.copies.push_back({path, is_new, present, next});
  return list;
}

}  // namespace

Result<Lineages> Lineages::read(const StoredRoot& store) {
  Lineages found;
  found.generation_ = store.record.generation;
  found.originals_ = FERRY_TRY(Originals::read(store)).value_or(Originals());
  for (const auto& [path, state] : FERRY_TRY(read_states(store.file("arrived")))) {
    found.arrived_[identity_of(state)] = state;
    found.names_[identity_of(state)] = digest_of(as_bytes(path));
  }
  return found;
}

Lineage Lineages::of(const std::string& path, const FileState& now) const {
  Lineage lineage{originals_.of(path, identity_of(now)), identity_of(now), generation_,
                  now.modified};
  if (const FileState* arrived = on_arrival(now)) {
    lineage.on_arrival = arrived->modified;
    lineage.name_on_arrival = names_.at(lineage.own);
  }
  return lineage;
}

const FileState* Lineages::on_arrival(const FileState& now) const {
  const auto found = arrived_.find(identity_of(now));
  return found != arrived_.end() ? &found->second : nullptr;
}

// Inode numbers are used again, so without a time of birth they prove nothing. A move gives every
// file a new inode, so it is known again only if the last round has seen the version that moved.
bool EarlyCopy::is_copy_of(const Lineage& file) const {
  if (!present || file.own.type != (present->mode & S_IFMT)) return false;
  if (file.original == identity_of(*present)) return true;
  const bool is_directory = S_ISDIR(present->mode);
  if (lineage.generation == 0) return is_directory;
  if (file.original || lineage.original) return file.original == lineage.original;
  if (file.generation == lineage.generation)
    return file.own == lineage.own && (is_directory || file.own.born != Duration());
  return file.on_arrival && (is_directory || file.on_arrival == lineage.modified);
}

std::string early_list_path(const std::string& root, MarkId id) {
  return joined(root, mark_name(early_kind, id));
}

// In a directory like /tmp, another user may have taken the name.
Result<EarlyList> read_early_list(int top, MarkId id) {
  const std::string name = mark_name(early_kind, id);
  const Fd place = open_below(top, name, O_PATH);
  if (!place && (has_vanished(errno) || errno == EACCES)) return EarlyList();
  const std::optional<Status> status = status_at(place.get(), "");
  if (!status) return fail_errno("cannot read {}", name);
  if (status->owner != geteuid() || !S_ISREG(status->mode)) return EarlyList();
  return decode_early_list(as_bytes(FERRY_TRY(read_file(path_to(place.get())))));
}

Result<EarlyList> read_early_list(const std::string& root, MarkId id) {
  const Result<Fd> top = open_guarded(root, O_PATH | O_DIRECTORY);
  if (top) return read_early_list(top->get(), id);
  const int reason = top.error().error_number;
  if (has_vanished(reason) || reason == EACCES) return EarlyList();
  return tl::unexpected(top.error());
}

bool has_early_list(int top, MarkId id) {
  return status_at(top, mark_name(early_kind, id)).has_value();
}

Fd make_early_draft(int directory) {
  return open_below(directory, ".", O_TMPFILE | O_RDWR, S_IRUSR | S_IWUSR);
}

bool link_early_draft(int draft, int directory, const std::string& name) {
  return linkat(AT_FDCWD, path_to(draft).c_str(), directory, name.c_str(), AT_SYMLINK_FOLLOW) == 0;
}

std::string early_draft_name(MarkId id) {
  return mark_name(early_draft_kind, id) + "-copy";
}

// A link cannot replace a file, so the draft has a name of its own for an instant.
Result<> write_early_list(int top, MarkId id, const EarlyList& list) {
  const TimedDirectory marked(open_below(top, ".", O_RDONLY | O_DIRECTORY));
  const std::string name = mark_name(early_kind, id);
  const std::string interim = mark_name(early_draft_kind, id);
  const Fd file = make_early_draft(top);
  unlinkat(top, interim.c_str(), 0);
  if (file && write_all(file.get(), encode(list)) && fsync(file.get()) == 0 &&
      link_early_draft(file.get(), top, interim) &&
      renameat(top, interim.c_str(), top, name.c_str()) == 0 && marked.finish_change())
    return {};
  return fail_errno("cannot write {}", name);
}

void remove_early_list(const std::string& root, MarkId id) {
  remove_mark(root, mark_name(early_draft_kind, id));
  remove_mark(root, mark_name(early_kind, id));
}

std::vector<MarkId> early_lists_in(const std::string& root) {
  return marks_in(root, early_kind);
}

bool is_early_copy(const std::string& root, std::uint64_t inode) {
  const auto has_inode = [inode](const EarlyCopy& copy) {
    return (copy.present && copy.present->inode == inode) ||
           (copy.next && copy.next->inode == inode);
  };
  return std::ranges::any_of(early_lists_in(root), [&](MarkId id) {
    return std::ranges::any_of(read_early_list(root, id).value_or(EarlyList()).copies, has_inode);
  });
}

Result<> note_gone_ahead(const StoredRoot& store, Ahead what) {
  const Fd file = FERRY_TRY(lock_ledger(store));
  FERRY_TRY(append_ledger(file.get(), Ledger({{ledger_line_of(what), 2}})));
  return fsync(file.get()) == 0 ? Result<>() : fail_errno("cannot sync {}", store.file("ledger"));
}

bool has_gone_ahead(const Ledger& ledger, Ahead what) {
  return ledger.is_removed(ledger_line_of(what));
}

}  // namespace ferry::image::local
