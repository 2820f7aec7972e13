ras_add_library(ras_runner ras_api_client ras_arming ras_audit ras_emulator ras_equipment
                ras_physics ras_provisioning ras_report ras_scenario ras_shim)
if(RAS_SANITIZERS MATCHES thread)
  set_source_files_properties(process.cpp PROPERTIES COMPILE_DEFINITIONS RAS_THREAD_SANITIZER)
endif()
