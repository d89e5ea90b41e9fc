// A node's file has the contents of one that the group has removed. The removal was not meant for
// it if somebody has staged it again since the group left.
#include "image/home/planning.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

// A step on another name of a file sets its time of change, and a return may have been cut short.
std::set<Identity> originals_with_other_names(const Versions& versions) {
  std::set<Identity> seen;
  std::set<Identity> found;
  for (const auto& [path, before] : versions.before) {
    if (!seen.insert(identity_of(before)).second) found.insert(identity_of(before));
  }
  for (const auto& [path, detail] : versions.details) found.insert(detail.original);
  return found;
}

}  // namespace

RestagedFiles::RestagedFiles(const Planning& planning)
    : planning_(planning), with_other_names_(originals_with_other_names(planning.versions)) {
  const auto has_lasted = [](const Slot& slot) {
    return slot.holds_original() && !slot.is_directory();
  };
  is_disk_intact_ =
      planning.site == Site::kept ||
      (!planning.has_gone_back && std::ranges::any_of(planning.tree.slots(), has_lasted));
  for (const auto& [path, after] : planning.versions.after)
    last_change_ = std::max(last_change_, after.modified);
}

Restaged RestagedFiles::judge(const Slot& slot, const FileState& here) const {
  const Circumstances& given = planning_.given;
  const FileState& before = *slot.before;
  const std::string path = slot.path();
  if (planning_.site == Site::foreign || given.earlier.named.contains(path)) return Restaged::no;
  if (planning_.has_gone_back && here.changed <= before.changed) return Restaged::no;
  const bool has_one_name = planning_.real.status_of(slot.real_path).links == 1 &&
                            !with_other_names_.contains(identity_of(before));
  // Another identity proves nothing: for `--same-everywhere` input, `before` is a spare's file.
  if (!slot.holds_original()) {
    const Duration written =
        here.born == Duration() ? here.changed : std::max(here.born, here.modified);
    if (written > given.job_started) return judge_new_file(here);
    return here.changed > given.job_started && has_one_name &&
                   !local::is_within_any(path, planning_.versions.cleared)
               ? Restaged::perhaps
               : Restaged::no;
  }
  if (here.modified != before.modified) return judge_new_file(here);
  // `cp -p` onto the file leaves no other trace than a `chmod` that changes nothing.
  return here.changed > before.changed && have_equal_rights(here, before) && has_one_name
             ? Restaged::perhaps
             : Restaged::no;
}

// On a disk that was wiped while the ranks worked, a prolog's copy stands for the file that they
// have used up. So does one that another job has brought back, which has the old time.
Restaged RestagedFiles::judge_new_file(const FileState& here) const {
  return is_disk_intact_ || here.modified > last_change_ ? Restaged::yes : Restaged::perhaps;
}

}  // namespace ferry::image::home
