#include "image/home/single_file.h"

#include <fmt/ranges.h>

#include "image/files/sync.h"
#include "image/home/apply.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

// Only the owner can set them.
Properties changed_properties(const FileState& before, const FileState& after,
                              const Metadata& metadata, const FileState& here, uid_t user) {
  if (here.owner != user) return {};
  const std::uint32_t changed_bits = after.mode ^ before.mode;
  Properties changed{.mode = (here.mode & ~changed_bits) | (after.mode & changed_bits)};
  if (!local::have_equal_contents(before, after) ||
      (after.modified != before.modified && here.modified == before.modified))
    changed.modified = after.modified;
  if (after.group != before.group) changed.group = after.group;
  if (after.attributes_digest != before.attributes_digest) changed.attributes = metadata;
  return changed;
}

Result<Staging> open_any_staging() {
  for (const char* directory : local::standard_sites) {
    if (Result<Staging> staging = Staging::open(directory)) return staging;
  }
  return fail("cannot make a directory in any of {}", fmt::join(local::standard_sites, ", "));
}

Result<> take_step(const Step& step, const RealFiles& real, const Supply& supply) {
  Applier applier(real);
  const Staging staging = FERRY_TRY(open_any_staging());
  if (step.kind == Step::Kind::rewrite) {
    const std::string files = FERRY_TRY(supply.fetch({step.path}, staging.files(), {}));
    FERRY_TRY(applier.use_files_in(files, staging));
  }
  applier.take(step);
  return applier.finish();
}

}  // namespace

Result<Plan> merge_single_file(const std::string& path, const Versions& versions,
                               const Circumstances& circumstances, const Supply& supply) {
  const std::string name = last_name_of(path);
  Plan plan{.history = circumstances.earlier};
  if (!versions.before.contains(name) || !versions.after.contains(name)) return plan;
  const FileState& before = versions.before.at(name);
  const FileState& after = versions.after.at(name);
  const bool is_changed = !local::is_unchanged(before, after);
  const bool may_be_lost = before.changed >= circumstances.job_started &&
                           circumstances.site != Site::kept && !plan.history.changed.contains(name);
  if (!is_changed && !may_be_lost) return plan;

  const FileState here = FERRY_TRY(local::read_state(path)).value_or(FileState());
  const bool is_first_node = circumstances.site != Site::foreign;
  const bool is_as_left = is_first_node && local::have_equal_contents(here, before) &&
                          (here.owner == before.owner || identity_of(here) == identity_of(before));
  const bool needs_contents = may_be_lost || !local::have_equal_contents(before, after);
  const bool lacks_contents = needs_contents && !local::have_equal_contents(here, after);
  if (lacks_contents && (!is_as_left || versions.has_had_receipt)) plan.unsaved = {"."};
  if (!plan.unsaved.empty() || !S_ISREG(here.mode)) return plan;

  if (is_changed && is_first_node && !versions.has_had_receipt) {
    const RealFiles real = FERRY_TRY(RealFiles::open(local::directory_of(path)));
    const Metadata& metadata = versions.details.at(name).metadata;
    plan.steps = {{lacks_contents ? Step::Kind::rewrite : Step::Kind::adjust,
                   name,
                   name,
                   here,
                   {},
                   changed_properties(before, after, metadata, here, real.user())}};
    FERRY_TRY(take_step(plan.steps.front(), real, supply));
    plan.history.changed.insert(name);
  }
  FERRY_TRY(sync_file(path, path));
  return plan;
}

}  // namespace ferry::image::home
