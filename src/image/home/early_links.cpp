#include "image/home/early_links.h"

#include <fcntl.h>

#include <ranges>

#include "image/home/early_root.h"
#include "image/home/planning.h"

namespace ferry::image::home {
namespace {

// Finds the copies that were made from a file, without a look at all others.
class CopiesByLineage {
 public:
  explicit CopiesByLineage(const std::vector<EarlyCopy>& copies) {
    for (const EarlyCopy& copy : copies) {
      const local::Lineage& file = copy.lineage;
      by_key_.emplace(file.original ? file.original.inode : file.own.inode, &copy);
      by_key_.emplace(file.modified.count(), &copy);
    }
  }

  std::set<const EarlyCopy*> of(const local::Lineage& file) const {
    std::vector<std::uint64_t> keys{file.original ? file.original.inode : file.own.inode};
    if (file.on_arrival) keys.push_back(file.on_arrival->count());
    std::set<const EarlyCopy*> found;
    for (const std::uint64_t key : keys) {
      for (auto [each, end] = by_key_.equal_range(key); each != end; ++each) {
        if (is_made_from(*each->second, file)) found.insert(each->second);
      }
    }
    return found;
  }

 private:
  // Files that were written in one tick have equal times, so across a move the name must fit too.
  static bool is_made_from(const EarlyCopy& copy, const local::Lineage& file) {
    return copy.is_copy_of(file) && (file.original || file.generation == copy.lineage.generation ||
                                     file.name_on_arrival == digest_of(as_bytes(copy.path)));
  }

  std::multimap<std::uint64_t, const EarlyCopy*> by_key_;
};

// The first node's disk may have only whole seconds. A list of release 0.4 has no lineages.
bool has_missed_a_write(const EarlyCopy& copy) {
  const Duration written = copy.lineage.modified;
  return copy.lineage.generation != 0 && copy.present->modified != written &&
         copy.present->modified != std::chrono::floor<std::chrono::seconds>(written);
}

bool has_version(const RealFiles& real, const std::string& path, const FileState& version) {
  const std::optional<FileState> here = real.stat(path).value_or(std::nullopt);
  return here && looks_like(*here, version);
}

bool link_in_place_of(const RealFiles& real, local::MarkId id, const std::string& file,
                      const std::string& link) {
  const Fd source = local::open_below(real.top(), file, O_PATH);
  const local::TimedDirectory above(
      local::open_below(real.top(), local::directory_of(link), O_RDONLY | O_DIRECTORY));
  const std::string interim = local::early_draft_name(id);
  unlinkat(above.top(), interim.c_str(), 0);
  const bool is_linked =
      local::link_early_draft(source.get(), above.top(), interim) &&
      renameat(above.top(), interim.c_str(), above.top(), last_name_of(link).c_str()) == 0;
  unlinkat(above.top(), interim.c_str(), 0);
  return above.finish_change() && is_linked;
}

}  // namespace

std::vector<EarlyCopy> EarlyRoot::linked_copies() const {
  std::map<Identity, EarlyCopy> all = linked_;
  for (const std::string& path : with_links_) {
    if (const EarlyCopy* copy = find(path); copy != nullptr && copy->present)
      all.try_emplace(identity_of(*copy->present), *copy).first->second.present = copy->present;
  }
  const auto copies = all | std::views::values;
  return {copies.begin(), copies.end()};
}

// A copy of the group's next file may take the name of the one that has left.
void EarlyRoot::follow_linked_original(const OfferedFile& file) {
  const FileState& left = file.old_state;
  if (file.old_path.empty() || !S_ISREG(left.mode) || linked_.contains(identity_of(left)) ||
      !has_version(real_, file.old_path, left) || real_.status_of(file.old_path).links < 2)
    return;
  linked_[identity_of(left)] = {.path = file.path, .present = left, .lineage = file.lineage};
  has_changed_ = true;
}

void EarlyRoot::follow_linked_copies(const std::vector<OfferedFile>& offer) {
  for (const OfferedFile& file : offer) follow_linked_original(file);
  const std::vector<EarlyCopy> linked = linked_copies();
  const CopiesByLineage copies(linked);
  for (const OfferedFile& file : offer) {
    for (const EarlyCopy* copy : copies.of(file.lineage)) {
      const Identity own = identity_of(*copy->present);
      has_changed_ |=
          !linked_.contains(own) || copy->path != file.path || copy->lineage != file.lineage;
      linked_[own] = {.path = file.path, .present = copy->present, .lineage = file.lineage};
    }
  }
}

// A link that is up to date needs no entry while its copy has the file's name, nor once the group
// no longer has that file. One that has no copy is in each offer.
void EarlyRoot::forget_settled_links(const std::set<std::string>& offered) {
  const auto is_settled = [&](EarlyCopy& linked) {
    const EarlyCopy* named = find(linked.path);
    const bool has_name = named != nullptr && named->present &&
                          identity_of(*named->present) == identity_of(*linked.present);
    if (has_name) linked.present = named->present;  // it may have grown
    const bool is_gone = !offered.empty() && !offered.contains(linked.path) &&
                         (named == nullptr || !named->is_copy_of(linked.lineage));
    return !has_missed_a_write(linked) && (has_name || is_gone);
  };
  for (auto each = linked_.begin(); each != linked_.end();) {
    const bool goes = is_settled(each->second);
    each = goes ? linked_.erase(each) : std::next(each);
    has_changed_ |= goes;
  }
}

Result<> catch_links_up(const std::string& root, local::MarkId id,
                        const std::vector<EarlyCopy>& linked, const Versions& versions,
                        Plan& plan) {
  if (linked.empty()) return {};
  std::map<const EarlyCopy*, std::string> names;  // that the group has for their files now
  const CopiesByLineage copies(linked);
  for (const auto& [path, lineage] : versions.lineages) {
    for (const EarlyCopy* copy : copies.of(lineage)) names[copy] = path;
  }
  std::map<std::uint64_t, const EarlyCopy*> behind;
  for (const EarlyCopy& copy : linked) {
    if (names.contains(&copy) ? !have_equal_contents(*copy.present, versions.after.at(names[&copy]))
                              : has_missed_a_write(copy))
      behind[copy.present->inode] = &copy;
  }
  if (behind.empty()) return {};
  const RealFiles real = FERRY_TRY(RealFiles::open(root));
  const auto inodes = behind | std::views::keys;
  for (const auto& [inode, link] : real.find({inodes.begin(), inodes.end()})) {
    const EarlyCopy* const copy = behind.at(inode);
    // A link that has left is the plan's to judge.
    if (versions.after.contains(link) || versions.before.contains(link) ||
        !has_version(real, link, *copy->present))
      continue;
    const auto name = names.find(copy);
    const auto file = name != names.end() ? FERRY_TRY(real.read(name->second)) : std::nullopt;
    if (!file || !have_equal_contents(*file, versions.after.at(name->second)) ||
        !link_in_place_of(real, id, name->second, link))
      plan.clashes.push_back(
          {.path = link, .other_path = copy->path, .is_tie = true, .is_old_link = true});
  }
  return {};
}

}  // namespace ferry::image::home
