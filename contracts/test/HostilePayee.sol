// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {BondVault} from "../src/BondVault.sol";

/// @title A payout recipient for tests, which either rejects ETH or claims again while it is being paid.
contract HostilePayee {
    BondVault private immutable _vault;
    bool private immutable _isReentrant;
    uint256 public refusedReentryCount;

    error PaymentRejected();

    constructor(BondVault vault, bool isReentrant) {
        _vault = vault;
        _isReentrant = isReentrant;
    }

    // solhint-disable-next-line no-complex-fallback
    receive() external payable {
        require(_isReentrant, PaymentRejected());
        try _vault.claim(payable(this)) {
            return;
        } catch {
            ++refusedReentryCount;
        }
    }

    function claimTo(address payable destination) external {
        _vault.claimTo(destination);
    }
}
