// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Ownable, Ownable2Step} from "@openzeppelin/contracts/access/Ownable2Step.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";
import {IExpiringPause, ILockboxPortal} from "./CurrentOpStack.sol";
import {IOptimismPortal} from "./OpStack.sol";

/// @title The guardian of an OP Stack portal, which lets online keys pause it and do nothing else.
/// @notice The portal has one guardian, which can also unpause it and choose the games that it trusts. The monitors'
/// keys are online, so they get only the pause. The owner keeps the rest.
contract PortalGuardian is Ownable2Step {
    IOptimismPortal public immutable portal;
    mapping(address account => bool) public isPauser;
    address[] private _pausers;
    /// @dev Zero unless the owner has replaced the call that this contract derives from the portal.
    address private _customTarget;
    bytes private _customData;

    event PauseCallChanged(address target, bytes data);
    event PausersChanged(address[] pausers);
    event PauseRequested(address indexed pauser, string reason);

    error NotPauser(address caller);
    error PortalNotPaused();

    constructor(address owner_, IOptimismPortal portal_) Ownable(owner_) {
        portal = portal_;
    }

    /// @notice Pauses the portal, or restarts the duration of a pause that can expire. It reverts unless the portal is
    /// paused afterwards.
    function pause(string calldata reason) external {
        require(isPauser[msg.sender], NotPauser(msg.sender));
        emit PauseRequested(msg.sender, reason);
        address target = pauseTarget();
        bytes memory data = pauseData();
        if (bytes4(data) == IExpiringPause.pause.selector) {
            address identifier = abi.decode(Bytes.slice(data, 4), (address));
            // The target refuses a second pause, also after the first one has expired.
            if (IExpiringPause(target).expiration(identifier) != 0) {
                data = abi.encodeCall(IExpiringPause.extend, (identifier));
            }
        }
        Address.functionCall(target, data);
        require(portal.paused(), PortalNotPaused());
    }

    /// @notice Makes any call as the guardian, such as `unpause` or `blacklistDisputeGame`.
    function execute(address target, bytes calldata data) external onlyOwner {
        Address.functionCall(target, data);
    }

    /// @notice Sets the call for a portal that pauses in an unknown way. A zero `target` restores the derived call.
    function setPauseCall(address target, bytes calldata data) external onlyOwner {
        _customTarget = target;
        _customData = data;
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

    /// @notice The contract that holds the portal's pause.
    function pauseTarget() public view returns (address) {
        return _customTarget == address(0) ? portal.superchainConfig() : _customTarget;
    }

    /// @notice The call that pauses the portal now. An upgrade of the portal can change its form and its identifier.
    function pauseData() public view returns (bytes memory) {
        if (_customTarget != address(0)) return _customData;
        address identifier = _getIdentifier();
        try IExpiringPause(pauseTarget()).expiration(identifier) {
            return abi.encodeCall(IExpiringPause.pause, (identifier));
        } catch {
            return abi.encodeWithSignature("pause(string)", "arbiter");
        }
    }

    function _getIdentifier() private view returns (address) {
        try ILockboxPortal(address(portal)).ethLockbox() returns (address lockbox) {
            return lockbox == address(0) ? address(portal) : lockbox;
        } catch {
            return address(portal);
        }
    }
}
