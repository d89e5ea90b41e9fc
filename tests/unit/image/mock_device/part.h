// A device as a state part. Its descriptor is a terminal, whose window size is the device's
// register, and its memory is a System V segment. Without this part ferry refuses both.
#pragma once

#include "image/state_part.h"

namespace ferry::image::mock_device {

struct Driver {
  std::vector<std::string> at_source;  // the steps that each end has taken
  std::vector<std::string> at_destination;
  bool is_busy = false;         // so that the source refuses
  bool is_absent = false;       // at the destination
  bool loses_register = false;  // in the restore
};
inline Driver driver;

StatePart part();

}  // namespace ferry::image::mock_device
