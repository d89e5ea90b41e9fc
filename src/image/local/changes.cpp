#include "image/local/changes.h"

#include <fcntl.h>

#include "image/local/blocks.h"
#include "image/local/guarded.h"
#include "image/local/parallel.h"
#include "image/local/paths.h"
#include "image/local/readable_copy.h"
#include "image/local/store.h"
#include "image/local/tree_sender.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

struct PresentFile {
  std::string path;
  Status status;
  FileState state;
  FileDetail detail;
};

Result<std::vector<PresentFile>> read_present_files(const StoredRoot& root) {
  const FileStates arrived = FERRY_TRY(read_states(root.file("arrived")));
  const auto copy = FERRY_TRY(ReadableCopy::open(root));
  const bool do_times_tell = has_true_times(copy->top());
  std::vector<PresentFile> all{{".", copy->tree().front().status}};
  for (const Directory& directory : copy->tree()) {
    for (const Entry& entry : directory.entries)
      all.push_back({joined(directory.path, entry.name), entry.status});
  }
  const std::uint64_t no_attributes = state_of({}, {}, 0).attributes_digest;
  const auto read_one = [&](std::size_t index) -> Result<> {
    auto& [path, status, state, detail] = all[index];
    const auto old = arrived.find(path);
    const bool is_as_arrived = do_times_tell && old != arrived.end() &&
                               old->second.inode == status.id.inode &&
                               old->second.changed == status.times.changed &&
                               is_before_tick_of(root.record.activated, status.times.changed);
    if (is_as_arrived) state = old->second;
    if (is_as_arrived && state.attributes_digest == no_attributes) return {};
    const std::string name = joined(root.tree(), path);
    const Fd place = open_below(copy->top(), path, O_PATH);
    if (!place) return fail_errno("cannot read {}", name);
    if (!is_as_arrived) state = FERRY_TRY(read_state_at(place.get(), status, name));
    detail.metadata = FERRY_TRY(metadata_at(place.get()));
    detail.was_replaced = S_ISDIR(state.mode);  // a new one counts
    detail.is_new = old == arrived.end();
    if (detail.is_new) return {};
    detail.was_replaced = identity_of(old->second) != identity_of(state);
    detail.has_new_rights = !have_equal_rights(old->second, state);
    return {};
  };
  FERRY_TRY(for_each_in_parallel(all.size(), read_one));
  return all;
}

Result<> drop_stop_files(const StoredRoot& root, FileStates& now) {
  for (const auto& [path, passed] : FERRY_TRY(read_passed(root))) {
    const auto found = now.find(path);
    if (found != now.end() && found->second.modified == passed.modified &&
        found->second.contents_digest == passed.contents_digest)
      now.erase(found);
  }
  return {};
}

// For a store without Originals. A file that was renamed or rewritten then counts as a new one.
void pair_by_name(Comparison& found) {
  std::set<Identity> taken;
  for (const auto& [path, now] : found.now) {
    const auto origin = found.origin.find(path);
    if (origin != found.origin.end() && have_equal_contents(origin->second, now) &&
        taken.insert(identity_of(origin->second)).second)
      found.details[path].original = identity_of(origin->second);
  }
}

// A file that is known only by one of its names has the same original under the others.
void share_among_links(Comparison& found) {
  std::map<std::uint64_t, Identity> originals;  // by the copy's inode
  for (const auto& [path, now] : found.now) {
    if (const FileDetail& detail = found.details[path];
        detail.links > 1 && detail.original && !S_ISDIR(now.mode))
      originals.emplace(now.inode, detail.original);
  }
  for (const auto& [path, now] : found.now) {
    if (originals.contains(now.inode)) found.details[path].original = originals[now.inode];
  }
}

void restore_untouched_properties(const FileState& origin, const FileState& first_copy,
                                  FileState& now) {
  const auto restore = [&](auto FileState::* property) {
    if (now.*property == first_copy.*property) now.*property = origin.*property;
  };
  restore(&FileState::mode);
  restore(&FileState::owner);
  restore(&FileState::group);
  restore(&FileState::attributes_digest);
  restore(&FileState::modified);
}

void restore_untouched_properties(const FileStates& baseline, Comparison& found) {
  std::map<Identity, const std::string*> first_names;
  for (const auto& [path, origin] : found.origin) {
    if (baseline.contains(path)) first_names[identity_of(origin)] = &path;
  }
  for (auto& [path, now] : found.now) {
    const auto name = first_names.find(found.details.at(path).original);
    if (name != first_names.end())
      restore_untouched_properties(found.origin.at(*name->second), baseline.at(*name->second), now);
  }
}

}  // namespace

std::vector<std::string> Comparison::changed_paths() const {
  std::vector<std::string> paths;
  for (const auto& [path, state] : now) {
    const auto before = origin.find(path);
    if (before == origin.end() || !is_unchanged(before->second, state)) paths.push_back(path);
  }
  for (const auto& [path, state] : origin) {
    if (!now.contains(path)) paths.push_back(path);
  }
  std::ranges::sort(paths);
  return paths;
}

Result<Comparison> compare_with_origin(const StoredRoot& root, Decoys decoys) {
  FERRY_TRY(check_intact(root, decoys));
  const std::optional<Originals> originals = FERRY_TRY(Originals::read(root));
  Comparison found{FERRY_TRY(read_origin(root))};
  for (auto& [path, status, state, detail] : FERRY_TRY(read_present_files(root))) {
    found.now[path] = state;
    detail.original = originals ? originals->of(path, identity_of(state)) : Identity();
    detail.links = status.links;
    detail.allocated_bytes = status.allocated_bytes;
    found.details[path] = std::move(detail);
  }
  FERRY_TRY(drop_stop_files(root, found.now));
  if (!originals) pair_by_name(found);
  share_among_links(found);
  restore_untouched_properties(FERRY_TRY(read_states(root.file("baseline"))), found);
  FERRY_TRY(check_intact(root, decoys));
  return found;
}

Result<FileStates> read_origin(const StoredRoot& root) {
  return read_states(root.directory + "/origin");
}

Result<std::optional<FileState>> read_state(const std::string& path) {
  const Fd place = open_guarded(path, O_PATH).value_or(Fd());
  if (!place && has_vanished(errno)) return std::nullopt;
  const std::optional<Status> status = place ? status_at(place.get(), "") : std::nullopt;
  if (!status) return fail_errno("cannot read {}", path);
  return FERRY_TRY(read_state_at(place.get(), *status, path));
}

Result<FileState> read_state_at(int place, const Status& status, const std::string& name) {
  std::uint64_t digest = 0;
  if (S_ISLNK(status.mode)) digest = digest_of(as_bytes(link_target_at(place, "")));
  if (S_ISREG(status.mode)) {
    const Fd file(open(path_to(place).c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return fail_errno("cannot read {}", name);
    keep_access_time(file.get());
    const Extent all{0, static_cast<off_t>(status.size)};
    digest = digest_of_contents(FERRY_TRY(digest_blocks(file.get(), all, name)));
  }
  return state_of(status, FERRY_TRY(metadata_at(place)), digest);
}

bool have_equal_contents(const FileState& one, const FileState& other) {
  return (one.mode & S_IFMT) == (other.mode & S_IFMT) && one.size == other.size &&
         one.contents_digest == other.contents_digest;
}

bool have_equal_rights(const FileState& one, const FileState& other) {
  return one.mode == other.mode && one.owner == other.owner && one.group == other.group &&
         one.attributes_digest == other.attributes_digest;
}

bool is_unchanged(const FileState& before, const FileState& now) {
  return have_equal_contents(before, now) && have_equal_rights(before, now) &&
         (S_ISDIR(now.mode) || before.modified == now.modified);
}

Version version_of_rights(const std::string& path, const FileState& state) {
  Version version = version_of(path, state);
  const std::array<std::uint64_t, 5> all{version.state_digest, state.mode, state.owner, state.group,
                                         state.attributes_digest};
  version.state_digest = digest_of(std::as_bytes(std::span(all)));
  return version;
}

Version version_as_link(const std::string& path, const FileState& state) {
  return version_of(path + '/', state);  // no name ends so
}

void add_unusual_rights(const std::string& path, const FileState& state,
                        std::vector<Version>& versions) {
  static const FileState usual = state_of({.owner = geteuid(), .group = getegid()}, {}, 0);
  if (!S_ISDIR(state.mode) && (state.owner != usual.owner || state.group != usual.group ||
                               state.attributes_digest != usual.attributes_digest ||
                               (state.mode & ALLPERMS & ~ACCESSPERMS) != 0))
    versions.push_back(version_of_rights(path, state));
}

}  // namespace ferry::image::local
