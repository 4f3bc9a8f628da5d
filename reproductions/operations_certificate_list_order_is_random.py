#!/usr/bin/env python3
"""`certificate list` must print the certificates "oldest first", as its help says (J12).

After `certificate renew`, the old and the new row differ only in the serial number, so the order selects the one to revoke permanently.
With --control, nothing is renewed.
"""

from lib.operations import IS_CONTROL, HostDeployment, run_reproduction


def run_case():
    with HostDeployment() as deployment:
        oldest_serials = {row["name"]: row["serial"] for row in deployment.query_json("certificate list --ca-dir admin/ca") if row["name"] != "operator"}
        for name in () if IS_CONTROL else oldest_serials:
            deployment.query_json(f"certificate renew --ca-dir admin/ca --holder-dir {deployment.get_workstation_path(name)}")
        deployment.check_command("certificate list --ca-dir admin/ca")
        first_serials = {row["name"]: row["serial"] for row in reversed(deployment.query_json("certificate list --ca-dir admin/ca"))}
        misordered = sorted(name for name, serial in oldest_serials.items() if first_serials[name] != serial)
        return (
            not misordered,
            "each holder's first row is its oldest certificate",
            (f"the first row is the renewed certificate for {len(misordered)} of {len(oldest_serials)} holders: {misordered}"),
        )


run_reproduction(run_case)
