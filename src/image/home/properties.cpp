// Merges each property of a file by itself, so that a chmod on one side and a write on the other
// are no conflict.
#include "image/home/placement.h"
#include "image/local/paths.h"

namespace ferry::image::home {
namespace {

using Kind = Step::Kind;

// If nobody has changed the node's file since it left, then whatever differs was lost.
FileState base_of(const FileState& left, const FileState& here) {
  return identity_of(here) == identity_of(left) && here.changed < left.changed ? here : left;
}

// Each bit of the mode is a property. Where both sides have changed one, the group's value counts.
Properties merge_rights(const FileState& left, const FileState& after, const FileState& here,
                        const Metadata& metadata) {
  const FileState& before = base_of(left, here);
  Properties merged{.restrictions = metadata.restrictions};
  if (after.owner != before.owner && after.owner != here.owner) merged.owner = after.owner;
  if (after.group != before.group && after.group != here.group) merged.group = after.group;
  if (after.attributes_digest != before.attributes_digest &&
      here.attributes_digest == before.attributes_digest)
    merged.attributes = metadata;
  const std::uint32_t changed_bits = after.mode ^ before.mode;
  merged.mode = (here.mode & ~changed_bits) | (after.mode & changed_bits);
  return merged;
}

// A set-ID bit lends one owner's rights to one program, so it stays only with the owner and group
// of a side that has it. The group's bit also needs the group's contents.
void drop_unmeant_id_bits(Properties& merged, const FileState& after, const FileState& here,
                          bool has_groups_contents) {
  if (!S_ISREG(here.mode) || !merged.mode) return;
  const auto bits_of = [&](const FileState& side) {
    const bool has_ids = side.owner == merged.owner.value_or(here.owner) &&
                         side.group == merged.group.value_or(here.group);
    return has_ids ? side.mode : 0;
  };
  *merged.mode &= ~set_id_bits | bits_of(here) | (has_groups_contents ? bits_of(after) : 0);
}

Duration merge_times(const FileState& left, const FileState& after, const FileState& here) {
  const FileState& before = base_of(left, here);
  if (after.modified == before.modified) return here.modified;
  return here.modified == before.modified ? after.modified
                                          : std::max(here.modified, after.modified);
}

// Only the owner sets the others, so at home the group's call would have failed.
Properties open_to_writers(const Planning& planning, const Slot& slot, const Properties& merged) {
  if (!merged.attributes || !slot.file || (slot.file->mode & S_ISVTX) != 0 ||
      !planning.real.may_write(slot.real_path))
    return {};
  return {.attributes = merged.attributes};
}

}  // namespace

void adjust(Planning& planning, const std::string& path, Slot& slot) {
  if (planning.site == Site::foreign || !slot.file || slot.real_path.empty()) return;
  const FileState here = *slot.file;
  const FileState& after = planning.after.at(path);
  Properties merged =
      has_outdated_rights(planning, path)
          ? Properties{here.mode}
          : merge_rights(*slot.before, after, here, planning.detail_of(path).metadata);
  drop_unmeant_id_bits(merged, after, here, have_equal_contents(here, after));
  if (merged.restrictions != 0 && planning.real.is_restricted(slot.real_path))
    merged.restrictions = 0;
  const Duration time = merge_times(*slot.before, after, here);
  if (!slot.is_directory() && time != here.modified) merged.modified = time;
  if (!planning.owns(here)) merged = open_to_writers(planning, slot, merged);
  if (merged == Properties{here.mode} || merged == Properties()) return;
  planning.tree.update(slot, {.kind = Kind::adjust, .properties = merged}, here);
  if (!slot.is_directory()) planning.plan.history.named[path] = after;
}

void rewrite(Planning& planning, const std::string& path, Slot& slot, const FileState& before) {
  const FileState& after = planning.after.at(path);
  FileState result = slot.file.value_or(before);
  Step step{.kind = Kind::rewrite, .source = path};
  // Nobody can set the time or the mode of an append-only file.
  if (!planning.real.is_restricted(slot.real_path)) {
    step.properties = merge_rights(before, after, result, planning.detail_of(path).metadata);
    drop_unmeant_id_bits(step.properties, after, result, true);
    step.properties.modified = after.modified;
    if (!planning.owns(result)) step.properties = open_to_writers(planning, slot, step.properties);
  }
  result.size = after.size;
  result.contents_digest = after.contents_digest;
  result.modified = after.modified;
  planning.tree.update(slot, step, result);
  planning.brought.insert(path);
  note_named(planning, path);
}

// A directory gets the time that the group's changes gave it, and not that of these steps.
Result<> plan_times_of_directories(Planning& planning) {
  std::set<std::string> disturbed;
  for (const Step& step : planning.tree.steps_on_names()) {
    disturbed.insert(local::directory_of(step.path));
    if (step.kind == Kind::rename) disturbed.insert(local::directory_of(step.source));
  }
  for (const auto& [path, after] : planning.after) {
    if (path == "." || !is_directory(&after)) continue;
    Slot& slot = *FERRY_TRY(planning.tree.slot(path));
    if (!slot.file || !slot.is_directory() || !is_directory(slot.before) ||
        slot.real_path.empty() || !planning.owns(*slot.file))
      continue;
    const FileState here = *slot.file;
    const Duration time = merge_times(*slot.before, after, here);
    if (time != here.modified || disturbed.contains(path) || disturbed.contains(slot.real_path))
      planning.tree.update(slot, {.kind = Kind::adjust, .properties = {.modified = time}}, here);
  }
  return {};
}

}  // namespace ferry::image::home
