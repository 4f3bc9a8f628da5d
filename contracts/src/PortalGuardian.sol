// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Ownable, Ownable2Step} from "@openzeppelin/contracts/access/Ownable2Step.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";
import {IExpiringPause} from "./CurrentOpStack.sol";

/// @title The guardian of an OP Stack portal, which lets online keys pause it and do nothing else.
/// @notice The portal has one guardian, which can also unpause it and choose the games that it trusts. The monitors'
/// keys are online, so they get only the pause. The owner keeps the rest.
contract PortalGuardian is Ownable2Step {
    /// @notice The call that pauses the portal. Its signature differs between OP Stack releases.
    address public pauseTarget;
    bytes public pauseData;
    mapping(address account => bool) public isPauser;
    address[] private _pausers;

    event PauseCallChanged(address target, bytes data);
    event PausersChanged(address[] pausers);
    event PauseRequested(address indexed pauser, string reason);

    error NotPauser(address caller);

    constructor(address owner_, address pauseTarget_, bytes memory pauseData_) Ownable(owner_) {
        pauseTarget = pauseTarget_;
        pauseData = pauseData_;
    }

    /// @notice Pauses the portal, or restarts the duration of a pause that can expire.
    function pause(string calldata reason) external {
        require(isPauser[msg.sender], NotPauser(msg.sender));
        emit PauseRequested(msg.sender, reason);
        bytes memory data = pauseData;
        if (bytes4(data) == IExpiringPause.pause.selector) {
            address identifier = abi.decode(Bytes.slice(data, 4), (address));
            // The target refuses a second pause, also after the first one has expired.
            if (IExpiringPause(pauseTarget).expiration(identifier) != 0) {
                data = abi.encodeCall(IExpiringPause.extend, (identifier));
            }
        }
        Address.functionCall(pauseTarget, data);
    }

    /// @notice Makes any call as the guardian, such as `unpause` or `blacklistDisputeGame`.
    function execute(address target, bytes calldata data) external onlyOwner {
        Address.functionCall(target, data);
    }

    function setPauseCall(address target, bytes calldata data) external onlyOwner {
        pauseTarget = target;
        pauseData = data;
        emit PauseCallChanged(target, data);
    }

    /// @notice Replaces all pausers.
    function setPausers(address[] calldata pausers) external onlyOwner {
        for (uint256 i = 0; i < _pausers.length; ++i) {
            isPauser[_pausers[i]] = false;
        }
        for (uint256 i = 0; i < pausers.length; ++i) {
            isPauser[pausers[i]] = true;
        }
        _pausers = pausers;
        emit PausersChanged(pausers);
    }

    function getPausers() external view returns (address[] memory) {
        return _pausers;
    }
}
