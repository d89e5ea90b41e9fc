#include "agent/home/receipts.h"

#include "agent/hold_point.h"
#include "agent/home/real_path_users.h"
#include "agent/home/returns_directory.h"
#include "agent/home/store_links.h"
#include "agent/home/store_notes.h"
#include "base/timeouts/home.h"
#include "image/home/heirs.h"
#include "image/home/interim_names.h"
#include "image/home/store_marks.h"
#include "image/local/changes.h"
#include "image/local/paths.h"

namespace ferry::agent::home {

namespace local = image::local;
using image::home::Parcel;
using protocol::home::Receipt;

namespace {

constexpr std::size_t left_files_max = 100'000;

bool is_changed_or_removed(const image::home::Versions& versions, const std::string& path,
                           const local::FileState& before) {
  const auto after = versions.after.find(path);
  return S_ISREG(before.mode) &&
         (after == versions.after.end() || !local::have_equal_contents(before, after->second));
}

}  // namespace

bool left_with_output(const image::home::SurveyedRoot& root) {
  return std::ranges::any_of(root.versions.before, [&](const auto& entry) {
    return !S_ISDIR(entry.second.mode) && entry.second.changed >= root.stored.record.started;
  });
}

// A root that has never had a file goes in any case.
Result<> act_on_receipt(StoreLog& log, const local::Store& store,
                        std::vector<local::StoredRoot> roots, const Parcel& parcel,
                        Receipt receipt) {
  using enum image::home::StoreMark;
  const StoreStage stage = stage_after(receipt);
  if (stage == StoreStage::obsolete) HoldPoint::block("home.durable");
  Result<> marked;
  for (const image::home::SurveyedRoot& root : parcel) {
    if (stage == StoreStage::obsolete) break;
    StoreEntry entry = entry_of(root.stored, log.writer(), stage);
    entry.was_used = true;
    entry.has_changes = root.has_changes;
    entry.outdates_nothing = !root.outdates_files && !left_with_output(root);
    log.note({entry});
    std::erase_if(roots, [&](const auto& each) { return each.directory == entry.path; });
    if (marked) marked = image::home::write_inventory(root.stored, root.versions.after);
    if (marked && receipt != Receipt::deferred)
      marked = set_mark(root.stored, stage == StoreStage::kept ? kept : settled);
  }
  FERRY_TRY(discard(log, store, roots));
  return marked;
}

void end_stand_in(const image::home::SurveyedRoot& root, const std::string& self,
                  protocol::home::Summary& summary) {
  if (!root.is_settled) return;
  const local::Record& record = root.stored.record;
  const local::FileStates interim = image::home::read_interim_names(root.stored);
  if (!interim.empty() &&
      !clashes_with_running_job(record.root, interim, record.job, EqualFile::clashes)) {
    const std::vector<std::string> paths = image::home::give_interim_names_back(root.stored);
    if (!paths.empty()) {
      ++summary.conflict_count;
      summary.conflicts.push_back(
          {protocol::home::Conflict::Kind::given_back, paths.front(), self});
    }
  }
  image::home::note_spent_names(spent_names_prefix(self), root);
}

void note_unchanged_roots(StoreLog& log, const Parcel& parcel) {
  for (const image::home::SurveyedRoot& root : parcel) {
    StoreEntry entry = entry_of(root.stored, log.writer(), StoreStage::live);
    entry.unchanged_root = root.stored.record.root;
    log.note({entry});
  }
}

void note_outdated_roots(StoreLog& log, const Parcel& parcel) {
  for (const image::home::SurveyedRoot& root : parcel) {
    if (!root.has_changes) continue;
    StoreEntry entry = entry_of(root.stored, log.writer(), StoreStage::live);
    entry.outdated_root = root.stored.record.root;
    const auto is_outdated = std::bind_front(is_changed_or_removed, std::cref(root.versions));
    // If the group has only added files, any that left shows that the disk is the old one.
    const bool has_outdated_file = std::ranges::any_of(root.versions.before, [&](const auto& file) {
      return is_outdated(file.first, file.second);
    });
    for (const auto& [path, before] : root.versions.before) {
      if (!S_ISREG(before.mode) || (has_outdated_file && !is_outdated(path, before)) ||
          (!entry.outdated_file.empty() && before.changed >= entry.outdated_change))
        continue;
      entry.outdated_file = local::joined(entry.outdated_root, path);
      entry.outdated_change = before.changed;
    }
    log.note({entry});
  }
}

void note_left_files(StoreLog& log, const Parcel& parcel, const std::string& heir) {
  for (const image::home::SurveyedRoot& root : parcel) {
    if (!root.has_changes) continue;
    StoreEntry entry = entry_of(root.stored, log.writer(), StoreStage::live);
    protocol::home::LeftFiles& left = entry.left = {root.stored.record.root, heir};
    for (const auto& [path, before] : root.versions.before) {
      if (!is_changed_or_removed(root.versions, path, before)) continue;
      left.has_more = left.outdated.size() == left_files_max;
      if (left.has_more) break;
      left.outdated.push_back({local::joined(left.root, path), before.changed});
    }
    log.note({entry});
  }
}

// A later job could not begin on this node in a root that it lacks.
void note_empty_roots(StoreLog& log, const std::vector<local::StoredRoot>& roots,
                      const Parcel& parcel) {
  for (const local::StoredRoot& root : roots) {
    const auto is_it = [&](const auto& each) { return each.stored.directory == root.directory; };
    if (root.lies_outside() || std::ranges::any_of(parcel, is_it)) continue;
    StoreEntry entry = entry_of(root, log.writer(), StoreStage::arriving);
    entry.held_nothing = true;
    log.note({entry});
  }
}

// A cleaner that goes by age spares a file whose time of access has not come yet.
void prepare_to_wait(const Parcel& parcel, bool is_left_alone) {
  for (const image::home::SurveyedRoot& root : parcel) {
    std::ignore = image::home::write_inventory(root.stored, root.versions.after);
    link_store(root.stored.directory, true);
    if (is_left_alone && !root.is_settled)
      image::home::set_access_times(root.stored, root.versions.after,
                                    unix_time() + timeouts::home_store_wait);
  }
}

}  // namespace ferry::agent::home
