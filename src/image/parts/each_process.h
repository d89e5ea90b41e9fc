// For a part whose section has one field of each process's Image.
#pragma once

#include "base/codec.h"
#include "image/image.h"

namespace ferry::image {

template <class Field>
using FieldsOf = std::vector<std::remove_reference_t<std::invoke_result_t<Field, Image&>>>;

template <class Field>
Bytes save_each(TreeImage& unsent, Field field) {
  FieldsOf<Field> values;
  for (Image& each : unsent.processes)
    values.push_back(std::exchange(std::invoke(field, each), {}));
  return encode(values);
}

template <class Field>
Result<> load_each(ByteView section, TreeImage& image, Field field) {
  auto values = FERRY_TRY(decode<FieldsOf<Field>>(section));
  if (values.size() != image.processes.size())
    return fail("the image has {} processes, and a section for {}", image.processes.size(),
                values.size());
  for (std::size_t i = 0; i < values.size(); ++i)
    std::invoke(field, image.processes[i]) = std::move(values[i]);
  return {};
}

}  // namespace ferry::image
