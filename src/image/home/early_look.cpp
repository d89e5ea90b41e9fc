#include "image/home/early_look.h"

#include <fcntl.h>

#include "image/files/file.h"
#include "image/files/reserved_space.h"
#include "image/home/planning.h"
#include "image/local/credentials.h"
#include "image/local/paths.h"
#include "image/local/walk.h"
#include "image/proc.h"

namespace ferry::image::home {
namespace {

// An offer must fit into a message.
constexpr std::size_t reserved_extents_max = 1024;

bool is_groups_own(const std::string& name, const local::Status& status,
                   const local::Record& record) {
  return (S_ISREG(status.mode) || S_ISDIR(status.mode) || S_ISLNK(status.mode)) &&
         !local::is_own_name(name) && !local::is_ticket_name(name) &&
         status.times.modified != local::late_placeholder_time &&
         std::ranges::count(record.placeholders,
                            local::Placeholder{status.id.inode, status.times.born}) == 0;
}

void walk_directory(int above, const std::string& path, const local::Record& record,
                    StoreWalk& walk) {
  const Fd opened = local::open_below(above, last_name_of(path), O_RDONLY | O_DIRECTORY);
  if (!opened) return;
  for (const auto& name : local::list_names(opened.get()).value_or(std::vector<local::Name>())) {
    const std::optional<local::Status> status = local::status_at(opened.get(), name.text);
    if (!status || !is_groups_own(name.text, *status, record)) continue;
    const std::string below = local::joined(path, name.text);
    walk.found[below] = *status;
    if (S_ISDIR(status->mode)) walk_directory(opened.get(), below, record, walk);
  }
  const std::optional<local::Status> afterwards = local::status_at(opened.get(), "");
  walk.is_torn |= !afterwards || afterwards->times.changed >= walk.began;
}

// Reserved space looks like a hole, and the return would not give it to an equal copy.
std::vector<Extent> reserved_within(int file, const FileState& state) {
  if (!has_holes(file, state)) return {};
  std::vector<Extent> reserved = reserved_extents(file);
  for (Extent& extent : reserved) extent.end = std::min(extent.end, static_cast<off_t>(state.size));
  std::erase_if(reserved, [](const Extent& extent) { return extent.end <= extent.start; });
  return reserved;
}

}  // namespace

StoreWalk StoreWalk::of(int top, const local::Record& record) {
  StoreWalk walk{local::file_time_now()};
  walk.found["."] = local::status_at(top, "").value_or(local::Status());
  walk_directory(top, ".", record, walk);
  return walk;
}

Result<Fd> open_in_store(int top, const std::string& path, const FileState& state) {
  const Fd place = local::open_below(top, path, O_PATH);
  if (progress_of(place.get(), state) == Progress::gone) return fail("{} has gone", path);
  return open_file(path_to(place.get()), O_RDONLY | O_NONBLOCK | O_NOATIME);
}

// A walk finds nothing on a disk that fails.
bool is_gone_from_store(int top, const std::string& path, const StoreWalk& walk) {
  return !walk.found.contains(path) && !local::open_below(top, path, O_PATH) &&
         local::has_vanished(errno);
}

Result<EarlyOffer> EarlyOffer::begin(const local::StoredRoot& stored, int top,
                                     const std::vector<std::string>& freed) {
  EarlyOffer offer;
  offer.top_ = top;
  offer.origin_ = FERRY_TRY(local::read_origin(stored));
  for (const std::string& path : freed) local::erase_tree(offer.origin_, path);
  offer.baseline_ = FERRY_TRY(local::read_states(stored.file("baseline")));
  offer.passed_ = FERRY_TRY(local::read_passed(stored));
  offer.lineages_ = FERRY_TRY(local::Lineages::read(stored));
  for (const auto& [path, state] : offer.origin_) offer.first_names_[identity_of(state)] = path;
  return offer;
}

// A directory whose name a file has taken is for the return to judge.
FileStates EarlyOffer::find_removed(const StoreWalk& walk) const {
  FileStates removed;
  for (const auto& [path, left] : origin_) {
    const std::string above = local::directory_of(path);
    const auto directory = walk.found.find(above);
    if (removed.contains(above) ||
        (directory != walk.found.end() && S_ISDIR(directory->second.mode) &&
         is_gone_from_store(top_, path, walk)))
      removed.emplace_hint(removed.end(), path, left);
  }
  return removed;
}

// Two files that were written within one tick of the clock may have swapped their names.
bool EarlyOffer::is_as_it_left(const std::string& path, const FileState& now) const {
  const FileState* first = find(baseline_, path);
  const FileState* left = find(origin_, path);
  if (first == nullptr || left == nullptr || first->size != now.size ||
      first->modified != now.modified)
    return false;
  const Identity original = lineages_.of(path, now).original;
  return !original || original == identity_of(*left);
}

std::optional<std::uint64_t> EarlyOffer::digest_on_arrival(const FileState& now) const {
  const FileState* arrived = lineages_.on_arrival(now);
  if (arrived == nullptr || arrived->changed != now.changed) return std::nullopt;
  return arrived->contents_digest;
}

std::uint64_t EarlyOffer::digest_of_left(const std::string& path) const {
  return origin_.at(path).contents_digest;
}

// The return renames a directory as a whole, and closes it before any file appears in it. It gives
// the node's own file a new name by a link, since others may have it open.
std::string EarlyOffer::obstacle_to(const OfferedFile& file, const local::Status& status) const {
  if (file.metadata.restrictions != 0) return "it has the flag a or i";
  if (!S_ISDIR(status.mode)) {
    if (status.owner != geteuid()) return "it has another owner";
    if (status.links > 1 && file.lineage.original) return "it is an old file with several names";
    return file.reserved.size() > reserved_extents_max ? "its reserved space is in many pieces"
                                                       : "";
  }
  if (!file.old_path.empty()) return "that directory was renamed";
  if (!file.left) return "";
  if (file.path != "." && file.lineage.original != identity_of(*file.left))
    return "that directory was made anew";
  const FileState* first = find(baseline_, file.path);
  return first != nullptr && have_equal_rights(file.state, *first)
             ? ""
             : "that directory has got other rights";
}

// The state is the walk's, so that the offer shows one moment.
OfferedFile EarlyOffer::describe(const std::string& path, const local::Status& status) const {
  const Fd place = local::open_below(top_, path, O_PATH);
  const Result<Metadata> metadata = local::metadata_at(place.get());
  OfferedFile file{.path = path, .metadata = metadata.value_or(Metadata())};
  file.state = local::state_of(status, file.metadata, 0);
  if (!metadata || progress_of(place.get(), file.state) == Progress::gone)
    file.progress = Progress::gone;
  if (const FileState* left = find(origin_, path)) file.left = *left;
  file.lineage = lineages_.of(path, file.state);
  const auto first_name = first_names_.find(file.lineage.original);
  if (first_name != first_names_.end() &&
      !(file.left && identity_of(*file.left) == file.lineage.original)) {
    file.old_path = first_name->second;
    file.old_state = origin_.at(file.old_path);
  }
  if (S_ISLNK(status.mode)) {
    file.target = link_target_at(place.get(), "");
    file.state.contents_digest = digest_of(as_bytes(file.target));
    file.has_digest = true;
  }
  if (file.progress == Progress::gone) return file;
  if (S_ISREG(status.mode)) {
    const Result<Fd> opened = open_file(path_to(place.get()), O_RDONLY | O_NONBLOCK | O_NOATIME);
    if (opened) file.reserved = reserved_within(opened->get(), file.state);
    if (!opened) file.obstacle = "ferry may not read it";
  }
  if (std::string obstacle = obstacle_to(file, status); !obstacle.empty()) {
    file.obstacle = std::move(obstacle);
    file.reserved.clear();
  }
  return file;
}

OfferedFile& EarlyOffer::add(const std::string& path, const StoreWalk& walk) {
  const std::string above = local::directory_of(path);
  if (path != "." && !directories_.contains(above)) add(above, walk);
  const local::Status& status = walk.found.at(path);
  if (S_ISDIR(status.mode)) directories_.insert(path);
  return files_.emplace_back(describe(path, status));
}

// A new directory comes with its empty ones.
std::vector<OfferedFile> EarlyOffer::finish(const StoreWalk& walk) {
  for (const auto& [path, status] : walk.found) {
    const std::string above = local::directory_of(path);
    if (S_ISDIR(status.mode) && !directories_.contains(path) && directories_.contains(above) &&
        !origin_.contains(above) && path != ".")
      add(path, walk);
  }
  return std::move(files_);
}

}  // namespace ferry::image::home
